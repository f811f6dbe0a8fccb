/* The walk over crowds. This file is compiled once for each width of vector. */

#include <math.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#ifdef __x86_64__
#include <immintrin.h>
#endif

#include "kernel.h"

#include "../../nodes/native/rng.h"
#include "lanes.h"

#include "circuit.h"

#include "edits.h"
#include "replay.h"

#include "refute.h"

#include "pool.h"

#include "walk.h"

#include "climb.h"

#ifndef KERNEL
#define KERNEL plain_kernel
extern const Kernel plain_kernel, avx2_kernel, avx512_kernel;

const Kernel *kernel_for(int vector_bytes) {
#if defined(__x86_64__) && __GNUC__ >= 12
    if (vector_bytes >= 64 && __builtin_cpu_supports("x86-64-v4")) return &avx512_kernel;
    if (vector_bytes >= 32 && __builtin_cpu_supports("x86-64-v3")) return &avx2_kernel;
#endif
    return &plain_kernel;
}
#endif

const Kernel KERNEL = {create, destroy, start, climb, run, prove};

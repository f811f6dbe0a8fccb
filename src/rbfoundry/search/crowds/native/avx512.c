/* The kernel for machines with AVX-512. */

#if defined(__x86_64__) && __GNUC__ >= 12
#pragma GCC target("arch=x86-64-v4")
#define KERNEL avx512_kernel
#include "kernel.c"
#endif

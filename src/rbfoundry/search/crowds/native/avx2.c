/* The kernel for machines with AVX2. */

#if defined(__x86_64__) && __GNUC__ >= 12
#pragma GCC target("arch=x86-64-v3")
#define KERNEL avx2_kernel
#include "kernel.c"
#endif

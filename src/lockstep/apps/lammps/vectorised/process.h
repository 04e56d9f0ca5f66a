// What the plugin and the kernels share with the process that they happen to run in.

#pragma once

#include <cstddef>
#include <cstdint>

using Word = int64_t;

// A kernel. A number is one word, and an array its address and then its shape. It returns whether it has failed.
using Entry = int(const Word *);

// No image holds it: image/carried.py links it in. A stored format, since images hold the code that uses it.
struct Process {
  Word has_avx512;
  struct {
    double *data;
    size_t room;
  } scratch[16];
};

extern "C" {
extern Process lockstep_process __attribute__((weak, visibility("default")));

// Unlike `malloc`, these do not take their memory from the image.
void *__libc_memalign(size_t, size_t);
void __libc_free(void *);
}

#define EXPORTED extern "C" __attribute__((visibility("default")))

EXPORTED void lockstep_library() {}  // By which its loader finds where it lies.

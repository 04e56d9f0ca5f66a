// Gives Numba's code the memory for its arrays, in a library that runs without Numba.

#include "process.h"

struct Block {  // Numba's header of an array.
  size_t references;
  void *destructor, *detail, *data;
  size_t size;
  void *allocator;
};

extern "C" Block *NRT_MemInfo_alloc_aligned(size_t size, unsigned) {
  auto *block = static_cast<Block *>(__libc_memalign(16, size + 128));
  if (block) *block = {1, nullptr, nullptr, (char *)((uintptr_t(block + 1) + 63) & ~uintptr_t(63)), size, nullptr};
  return block;
}

extern "C" void NRT_MemInfo_call_dtor(Block *block) { __libc_free(block); }

// Hands on a result that is an array of doubles.
inline void copy_result(void **result, Word to) {
  __builtin_memcpy((void *)to, result[4], 8 * Word(result[2]));
  __libc_free(result[0]);
}

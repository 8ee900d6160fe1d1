#ifndef MOESERVE_BASE_HEAP_H_
#define MOESERVE_BASE_HEAP_H_

namespace moeserve {

// Makes malloc keep freed memory for reuse. By default it returns large buffers
// to the OS, so that each large message costs system calls and page faults.
// Call it before starting threads.
void RetainFreedHeapMemory();

// Makes malloc map each large buffer separately, so that only its written pages
// are resident, and only until it is freed. Call it before starting threads.
void MapLargeBuffersSeparately();

// Makes all threads allocate from one arena, which unlike the others can be
// trimmed completely. For processes in which few threads allocate often.
void UseSingleHeapArena();

// Returns freed heap memory to the OS. Call it when the process becomes idle.
void ReleaseFreedHeapMemory();

}  // namespace moeserve

#endif  // MOESERVE_BASE_HEAP_H_

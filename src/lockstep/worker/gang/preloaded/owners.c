// Tells a program's own code from a library's, which may keep bytes back and have idle threads.
// See journal/files-of-ranks.md.
#define _GNU_SOURCE
#include <ctype.h>
#include <link.h>
#include <string.h>

#include "native.h"

typedef struct {
    uintptr_t code;
    Owner owner;
} Search;

static int begins_with(const char *name, const char **starts) {
    while (*starts && strncmp(name, *starts, strlen(*starts))) starts++;
    return *starts != NULL;
}

// A library is made for others if its name has the version of an interface, as libbz2.so.1 has.
static Owner owner_of(struct dl_phdr_info *object, const ElfW(Dyn) *entries) {
    static const char *languages[] = {"libstdc++", "libc++", "libffi", "libpython", "libgfortran", 0};
    static const char *simulations[] = {"liblammps", 0}, *mpis[] = {"libmpi", 0};
    const char *texts = NULL, *name = "";
    int uses_mpi = 0;
    for (const ElfW(Dyn) *each = entries; each && each->d_tag; each++)
        if (each->d_tag == DT_STRTAB)  // Not every loader relocates it.
            texts = (char *)each->d_un.d_ptr + (each->d_un.d_ptr < object->dlpi_addr) * object->dlpi_addr;
    for (const ElfW(Dyn) *each = entries; texts && each->d_tag; each++) {
        if (each->d_tag == DT_SONAME) name = texts + each->d_un.d_val;
        if (each->d_tag == DT_NEEDED) uses_mpi |= begins_with(texts + each->d_un.d_val, mpis);
    }
    const char *ending = strstr(name, ".so.");
    if (begins_with(name, languages)) return LANGUAGE;
    if (begins_with(name, simulations)) return PACKAGE;
    if (ending && isdigit(ending[4])) return uses_mpi ? PACKAGE : LIBRARY;
    return strstr(object->dlpi_name, "-packages/") ? PACKAGE : PROGRAM;
}

static int visit(struct dl_phdr_info *object, size_t size, void *into) {
    Search *search = into;
    const ElfW(Dyn) *entries = NULL;
    int has_it = 0;
    for (const ElfW(Phdr) *part = object->dlpi_phdr; part < object->dlpi_phdr + object->dlpi_phnum; part++) {
        uintptr_t start = object->dlpi_addr + part->p_vaddr;
        if (part->p_type == PT_DYNAMIC) entries = (void *)start;
        has_it |= part->p_type == PT_LOAD && search->code - start < part->p_memsz;
    }
    if (has_it) search->owner = owner_of(object, entries);
    return has_it;
}

Owner lockstep_owner_of(void *code) {
    Search search = {(uintptr_t)code, PROGRAM};
    dl_iterate_phdr(visit, &search);
    return search.owner;
}

// A fix that keeps state in a static variable and on the heap, and uses MPI.
#include <vector>

#include "atom.h"
#include "fix.h"

using namespace LAMMPS_NS;

static std::vector<double> history;

struct FixMemory : Fix {
    using Fix::Fix;
    int setmask() override { return FixConst::POST_FORCE; }
    void post_force(int) override {
        double own = atom->nlocal ? atom->v[0][0] : 0, all;
        MPI_Allreduce(&own, &all, 1, MPI_DOUBLE, MPI_SUM, world);
        MPI_Datatype passing;  // As in `fix bond/react`.
        MPI_Type_create_resized(MPI_DOUBLE, 0, sizeof all, &passing);
        MPI_Type_commit(&passing);
        MPI_Bcast(&all, 1, passing, 0, world);
        MPI_Type_free(&passing);
        history.push_back(all);
        for (int i = 0; i < atom->nlocal; i++) atom->f[i][0] += history[history.size() / 2];
    }
};

static Fix *create(LAMMPS *lammps, int count, char **words) {
    return new FixMemory(lammps, count, words);
}

extern "C" void lammpsplugin_init(void *lammps, void *handle, void (*add)(void *, void *)) {
    const void *plugin[] = {"22 Jul 2025", "fix", "memory", "A test", "", (void *)create, handle};
    add(plugin, lammps);
}

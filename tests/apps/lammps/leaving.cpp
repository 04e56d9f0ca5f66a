// `pair_style leaving HOW TIMESTEP RANK` ends the process there, as active learning does when a
// configuration is too new. Rank -1 stands for all. It keeps three logs, and flushes none.
#include <err.h>
#include <unistd.h>

#include <cassert>
#include <fstream>

#include "comm.h"
#include "error.h"
#include "memory.h"
#include "pair.h"
#include "update.h"

using namespace LAMMPS_NS;

static std::ofstream global("global.txt");

struct PairLeaving : Pair {
    using Pair::Pair;
    std::string how;
    int timestep, rank;
    std::ofstream member;
    FILE *plain = nullptr;

    void settings(int, char **words) override {
        how = words[0], timestep = atoi(words[1]), rank = atoi(words[2]);
        if (comm->me == std::max(rank, 0)) member.open("member.txt"), plain = fopen("c.txt", "w");
    }

    void coeff(int, char **) override {
        memory->create(setflag, 2, 2, "setflag"), memory->create(cutsq, 2, 2, "cutsq");
        allocated = setflag[1][1] = 1;
    }

    double init_one(int, int) override { return 2.5; }

    void compute(int energy, int virial) override {
        ev_init(energy, virial);
        int now = update->ntimestep;
        if (plain) global << now << '\n', member << now << '\n', fprintf(plain, "%d\n", now);
        if (now != timestep || (rank >= 0 && rank != comm->me)) return;
        if (how == "finalize") MPI_Finalize(), exit(0);
        if (how == "done") error->done(3);
        if (how == "MPI_Abort") MPI_Abort(world, 4);
        if (how == "_exit") _exit(5);
        if (how == "errx") errx(6, "within a library");
        if (how == "throw") throw 7;
        assert(how != "assert");
        exit(atoi(how.c_str()));
    }
};

static Pair *create(LAMMPS *lammps) { return new PairLeaving(lammps); }

extern "C" void lammpsplugin_init(void *lammps, void *handle, void (*add)(void *, void *)) {
    const void *plugin[] = {"22 Jul 2025", "pair", "leaving", "A test", "", (void *)create, handle};
    add(plugin, lammps);
}

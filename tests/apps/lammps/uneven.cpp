// `fix uneven` adds to the time that LAMMPS books for pairs, on another rank in every ten timesteps.
#include "comm.h"
#include "fix.h"
#include "timer.h"
#include "update.h"

using namespace LAMMPS_NS;

struct FixUneven : Fix {
    using Fix::Fix;
    int setmask() override { return FixConst::POST_FORCE; }
    void post_force(int) override {
        if (update->ntimestep / 10 % comm->nprocs == comm->me)
            timer->set_wall(Timer::PAIR, timer->get_wall(Timer::PAIR) + 100);
    }
};

static Fix *create(LAMMPS *lammps, int count, char **words) {
    return new FixUneven(lammps, count, words);
}

extern "C" void lammpsplugin_init(void *lammps, void *handle, void (*add)(void *, void *)) {
    const void *plugin[] = {"22 Jul 2025", "fix", "uneven", "A test", "", (void *)create, handle};
    add(plugin, lammps);
}

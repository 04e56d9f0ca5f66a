// `fix w` writes each timestep's number in the way that the macros OPEN, WRITE and CLOSE say.
#include <fcntl.h>
#include <unistd.h>
#include <zlib.h>

#include <fstream>

#include "error.h"
#include "fix.h"
#include "update.h"

using namespace LAMMPS_NS;

GLOBAL;

struct FixWriting : Fix {
    int fd;
    FILE *file;
    gzFile gz;
    std::ofstream stream;

    FixWriting(LAMMPS *lammps, int count, char **words) : Fix(lammps, count, words) { OPEN; }
    ~FixWriting() override { CLOSE; }
    int setmask() override { return FixConst::END_OF_STEP; }

    void end_of_step() override {
        int now = update->ntimestep;
        std::string line = std::to_string(now) + "\n";
        WRITE;
    }
};

static Fix *create(LAMMPS *lammps, int count, char **words) { return new FixWriting(lammps, count, words); }

extern "C" void lammpsplugin_init(void *lammps, void *handle, void (*add)(void *, void *)) {
    const void *plugin[] = {"22 Jul 2025", "fix", "w", "A test", "", (void *)create, handle};
    add(plugin, lammps);
}

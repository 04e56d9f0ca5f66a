// LAMMPS's wheels up to 2025.7.22.2 lack this header, which their atom.h includes. It is found
// only if LAMMPS's own is not. The adapter calls nothing that takes this type.
#pragma once

namespace LAMMPS_NS {
class json;
}

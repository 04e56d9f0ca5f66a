// Calls the pair style of a serial LAMMPS on given atoms and ghosts. LAMMPS's C interface cannot:
// it makes its own ghosts whenever it builds a neighbour list. shim.py compiles and calls this.

#include <algorithm>
#include <numeric>
#include <stdexcept>
#include <string>
#include <vector>

#include "atom.h"
#include "comm.h"
#include "domain.h"
#include "force.h"
#include "neigh_list.h"
#include "neighbor.h"
#include "pair.h"

namespace LAMMPS_NS {
// LAMMPS does not install this class's header, and only this one method is needed.
class AtomVec {
 public:
  void grow(int);
};
}  // namespace LAMMPS_NS

using namespace LAMMPS_NS;

// As `_Call` in shim.py.
struct Call {
  int owned, count, tally, is_last, answered;
  const double *positions;
  const int *types, *tags;
  const double *box;
  double **answers;  // Of a reverse exchange, totals for the owned atoms; else values for ghosts.
  double *question, *forces, *energies;
  double virial;
  int asked, width;
};

namespace {

enum { NOTHING, FORWARD, REVERSE };
std::string failure;

// Some styles exchange values in the middle of `compute`. This answers the exchanges that it has
// answers for, and notes the first that it has none for.
class Replay : public Comm {
 public:
  explicit Replay(LAMMPS *lammps) : Comm(lammps) {
    std::copy_n(lammps->comm->cutghost, 3, cutghost);
  }

  void begin(Call *next) {
    call = next;
    call->asked = NOTHING;
    exchanges = 0;
    everyone.resize(call->count);
    std::iota(everyone.begin(), everyone.end(), 0);
  }

  void forward_comm(Pair *pair, int) override {
    const int index = exchanges++;
    if (index < call->answered) {
      pair->unpack_forward_comm(atom->nghost, call->owned, call->answers[index]);
    } else if (index == call->answered) {
      int unshifted[6] = {};
      const int size =
          pair->pack_forward_comm(call->owned, everyone.data(), call->question, 0, unshifted);
      ask(FORWARD, size / call->owned);
    }
  }

  void reverse_comm(Pair *pair, int) override {
    const int index = exchanges++;
    if (index < call->answered) {
      // Unpacking adds, and the totals already hold this call's own part.
      std::vector<double> own(size_t(call->owned) * pair->comm_reverse);
      pair->pack_reverse_comm(call->owned, 0, own.data());
      for (double &value : own) value = -value;
      pair->unpack_reverse_comm(call->owned, everyone.data(), own.data());
      pair->unpack_reverse_comm(call->owned, everyone.data(), call->answers[index]);
    } else if (index == call->answered) {
      ask(REVERSE, pair->pack_reverse_comm(call->count, 0, call->question) / call->count);
    }
  }

  void setup() override { refuse(); }
  void exchange() override { refuse(); }
  void borders() override { refuse(); }
  void forward_comm(int) override { refuse(); }
  void forward_comm(Bond *, int) override { refuse(); }
  void forward_comm(Fix *, int) override { refuse(); }
  void forward_comm(Compute *, int) override { refuse(); }
  void forward_comm(Dump *, int) override { refuse(); }
  void forward_comm_array(int, double **) override { refuse(); }
  void reverse_comm() override { refuse(); }
  void reverse_comm(Bond *, int) override { refuse(); }
  void reverse_comm(Fix *, int) override { refuse(); }
  void reverse_comm(Compute *, int) override { refuse(); }
  void reverse_comm(Dump *, int) override { refuse(); }
  void reverse_comm_variable(Fix *) override { refuse(); }
  double memory_usage() override { return 0; }

 private:
  Call *call = nullptr;
  int exchanges = 0;
  std::vector<int> everyone;

  // With no neighbours left, `compute` soon ends, and frees what an exception would leak.
  void ask(int kind, int width) {
    call->asked = kind;
    call->width = width;
    for (int index = 0; index < neighbor->nlist; index++) {
      NeighList *list = neighbor->lists[index];
      if (list->occasional) continue;
      for (int i = 0; i < list->inum; i++) list->numneigh[list->ilist[i]] = 0;
    }
  }

  static void refuse() { throw std::runtime_error("it exchanges more than values of atoms"); }
};

void place_atoms(LAMMPS *lammps, const Call *call) {
  Atom *atom = lammps->atom;
  if (call->count >= atom->nmax) atom->avec->grow(call->count + call->count / 4 + 1);
  atom->nlocal = call->owned;
  atom->nghost = call->count - call->owned;
  std::copy_n(call->positions, 3 * call->count, atom->x[0]);
  std::copy_n(call->types, call->count, atom->type);
  std::copy_n(call->tags, call->count, atom->tag);
  std::fill_n(atom->mask, call->count, 1);
  std::fill_n(atom->f[0], 3 * call->count, 0.0);
}

// The bins follow the whole box, because a half list gives a pair to one atom by their bins.
void list_neighbours(LAMMPS *lammps, const Call *call) {
  Domain *domain = lammps->domain;
  std::copy_n(call->box, 3, domain->boxlo);
  std::copy_n(call->box + 3, 3, domain->boxhi);
  domain->set_global_box();
  std::copy_n(call->positions, 3, domain->sublo);
  std::copy_n(call->positions, 3, domain->subhi);
  for (int i = 0; i < call->count; i++) {
    for (int axis = 0; axis < 3; axis++) {
      domain->sublo[axis] = std::min(domain->sublo[axis], call->positions[3 * i + axis]);
      domain->subhi[axis] = std::max(domain->subhi[axis], call->positions[3 * i + axis]);
    }
  }
  lammps->neighbor->setup_bins();
  lammps->neighbor->build(0);
}

// Before the last round, the parts of a hybrid style that exchange nothing have nothing to give.
void choose_parts(Neighbor *neighbor, bool all) {
  for (int index = 0; index < neighbor->nlist; index++) {
    NeighList *list = neighbor->lists[index];
    if (list->requestor_type != NeighList::PAIR) continue;
    auto *part = static_cast<Pair *>(list->requestor);
    part->compute_flag = all || part->comm_forward || part->comm_reverse;
  }
}

}  // namespace

extern "C" {

double lockstep_cutoff(LAMMPS *lammps) { return lammps->force->pair->cutforce; }

int lockstep_widest(LAMMPS *lammps) {
  return std::max(lammps->force->pair->comm_forward, lammps->force->pair->comm_reverse);
}

void lockstep_attach(LAMMPS *lammps) {
  Comm *replay = new Replay(lammps);
  delete lammps->comm;
  lammps->comm = replay;
}

// Returns null, or what went wrong.
const char *lockstep_evaluate(LAMMPS *lammps, Call *call) try {
  Pair *pair = lammps->force->pair;
  static_cast<Replay *>(lammps->comm)->begin(call);
  place_atoms(lammps, call);
  list_neighbours(lammps, call);
  choose_parts(lammps->neighbor, call->is_last);
  pair->compute(call->tally ? ENERGY_GLOBAL | ENERGY_ATOM : 0, call->tally ? VIRIAL_FDOTR : 0);
  if (call->is_last) std::copy_n(lammps->atom->f[0], 3 * call->count, call->forces);
  if (call->tally) {
    std::copy_n(pair->eatom, call->count, call->energies);
    call->virial = pair->virial[0] + pair->virial[1] + pair->virial[2];
  }
  return nullptr;
} catch (const std::exception &error) {
  failure = error.what();
  return failure.c_str();
}

}

// Calls the pair style of a serial LAMMPS on given atoms and ghosts. LAMMPS's C interface cannot:
// it makes its own ghosts whenever it builds a neighbour list. shim.py compiles and calls this.

#include <algorithm>
#include <cstdint>
#include <deque>
#include <numeric>
#include <stdexcept>
#include <string>
#include <vector>

#include "atom.h"
#include "comm.h"
#include "domain.h"
#include "force.h"
#include "lists.cpp"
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
  int owned, count, tally, is_last, is_local, answered, left_out;
  const double *positions;
  const int *types;
  const int64_t *ids;
  const int *firsts, *others;  // Every neighbour of each owned atom, or null.
  const double *box;
  double **answers;  // Of a reverse exchange, totals for the owned atoms; else values for ghosts.
  double *question, *forces, *energies;
  double *virials;  // Six for each atom, or null.
  double virial;
  int asked, width;
};

template <class Number>
struct Rows {
  Number *data;
  int64_t count, width;
  Number *operator[](int row) const { return data + row * width; }
};

// The words of a term: see kernels/terms.py, and `PairStyle.atom_by_atom`.
struct Chunk {
  const int *firsts;
  int64_t entries;
  const int *others;
  int64_t listed;
  Rows<double> out;
  LAMMPS *lammps;
  Rows<const double> points, atoms;
  double cutoff, rounder;
  int64_t wanted, is_local, left_out;
};

namespace {

enum { FORCES = 1, STRESSES = 2 };                              // As `Wanted` in shim.py.
enum { TYPE = 3, ID = 4, ENERGY = 3, VIRIAL = 4, TALLY = 5 };  // As in layout.py.
constexpr int WIDTH = 8;
enum { NOTHING, FORWARD, REVERSE };
// Styles add two tags in 32 bits. Atoms whose tags are equal are told apart by their positions.
constexpr uint64_t TAGS = (1 << 30) - 2;
constexpr int LISTS_MAX = 31;
std::string failure;

// Some styles exchange values in the middle of `compute`. This answers the exchanges that it has
// answers for, and notes the first that it has none for.
class Replay : public Comm {
 public:
  explicit Replay(LAMMPS *lammps) : Comm(lammps) {
    std::copy_n(lammps->comm->cutghost, 3, cutghost);
  }

  std::vector<bool> full, wanted;  // For each list. `pair_modify` can turn a part off.

  // A local call needs no answers: see `evaluate_locally`.
  void begin(Call *next, bool without_embedding = false) {
    call = next;
    first_zeroed = without_embedding ? 0 : call->owned;
    call->asked = NOTHING;
    seen = 0;
    everyone.resize(call->count);
    std::iota(everyone.begin(), everyone.end(), 0);
  }

  void forward_comm(Pair *pair, int) override {
    const int index = seen++;
    if (call->is_local) {
      zeros.resize(size_t(call->count) * pair->comm_forward);
      pair->unpack_forward_comm(call->count - first_zeroed, first_zeroed, zeros.data());
      if (call->tally && !first_zeroed) std::fill_n(pair->eatom, call->count, 0.0);
    } else if (index < call->answered) {
      pair->unpack_forward_comm(atom->nghost, call->owned, call->answers[index]);
    } else if (index == call->answered) {
      int unshifted[6] = {};
      const int size =
          pair->pack_forward_comm(call->owned, everyone.data(), call->question, 0, unshifted);
      ask(FORWARD, size / call->owned);
    }
  }

  void reverse_comm(Pair *pair, int) override {
    const int index = seen++;
    if (call->is_local) return;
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
  int seen = 0, first_zeroed = 0;
  std::vector<double> zeros;
  std::vector<int> everyone;

  // With no neighbours left, `compute` soon ends, and frees what an exception would leak.
  void ask(int kind, int width) {
    call->asked = kind;
    call->width = width;
    for (int index = 0; index < neighbor->nlist; index++) {
      NeighList *list = neighbor->lists[index];
      if (!user_of(list) || !user_of(list)->compute_flag || list->occasional) continue;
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
  for (int i = 0; i < call->count; i++) atom->tag[i] = uint64_t(call->ids[i] - 1) % TAGS + 1;
  std::fill_n(atom->mask, call->count, 1);
  std::copy_n(call->box, 3, lammps->domain->boxlo);
  std::copy_n(call->box + 3, 3, lammps->domain->boxhi);
  lammps->domain->set_global_box();
}

// The bins follow the whole box, because a half list gives a pair to one atom by their bins.
void list_neighbours(LAMMPS *lammps, const Call *call) {
  Domain *domain = lammps->domain;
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

// Adds `sign` times what the style gives. `share` is for the half lists of parts that exchange.
void compute(LAMMPS *lammps, Call *call, Share share, double sign) {
  Neighbor *neighbor = lammps->neighbor;
  auto *replay = static_cast<Replay *>(lammps->comm);
  replay->begin(call, share == Share::BORDER);
  if (!call->firsts) list_neighbours(lammps, call);
  std::deque<Loan> loans;
  for (int index = 0; index < neighbor->nlist; index++) {
    NeighList *list = neighbor->lists[index];
    Pair *part = user_of(list);
    if (!part) continue;
    // Where only the exchanges matter, the other parts of a hybrid style have nothing to give.
    part->compute_flag = exchanges(part) || (call->is_last && share != Share::BORDER);
    if (!replay->wanted[index]) part->compute_flag = 0;
    if (index < LISTS_MAX && call->left_out >> index & 1) part->compute_flag = 0;
    if (!call->firsts || !part->compute_flag) continue;
    const Share its = replay->full[index] ? Share::ALL : exchanges(part) ? share : Share::HALF;
    loans.emplace_back(list, lammps->atom, call->firsts, call->others, its);
  }
  Pair *pair = lammps->force->pair;
  double *forces = lammps->atom->f[0];
  std::fill_n(forces, 3 * call->count, 0.0);
  neighbor->ago = 0;
  const int virial_flags = VIRIAL_FDOTR | (call->virials ? VIRIAL_ATOM : 0);
  pair->compute(call->tally ? ENERGY_GLOBAL | ENERGY_ATOM : 0, call->tally ? virial_flags : 0);
  if (!call->is_last) return;
  for (int i = 0; i < 3 * call->count; i++) call->forces[i] += sign * forces[i];
  if (!call->tally) return;
  for (int i = 0; i < call->count; i++) call->energies[i] += sign * pair->eatom[i];
  call->virial += sign * (pair->virial[0] + pair->virial[1] + pair->virial[2]);
  if (!call->virials) return;
  for (int i = 0; i < 6 * call->count; i++) call->virials[i] += sign * pair->vatom[0][i];
}

// For styles whose energy is a term for each pair plus each atom's embedding in its neighbours'
// density. With all their pairs listed, the owned atoms' densities are whole without an exchange.
// Ghosts get an embedding of zero, since their owners compute it. That leaves the pair terms on the
// border counted on both sides, so a pass without any embedding takes one side's away.
void evaluate_locally(LAMMPS *lammps, Call *call) {
  compute(lammps, call, Share::HALF_AND_BORDER, 1);
  compute(lammps, call, Share::BORDER, -1);
}

void evaluate(LAMMPS *lammps, Call *call) {
  place_atoms(lammps, call);
  call->is_local ? evaluate_locally(lammps, call) : compute(lammps, call, Share::HALF, 1);
}

// Evaluates one atom at the origin, with its neighbours as ghosts, and adds the rounded results.
void add_atom(const Chunk &chunk, int begin, int end) {
  const int i = chunk.firsts[begin];
  const double *centre = chunk.points[i], reach = chunk.cutoff;
  std::vector<int> rows{i}, types, others;
  std::vector<double> positions(3);
  std::vector<int64_t> ids;
  for (const int *j = chunk.others + begin * WIDTH; j < chunk.others + end * WIDTH; j++) {
    const double *point = chunk.points[*j];
    const double x = point[0] - centre[0], y = point[1] - centre[1], z = point[2] - centre[2];
    if (!(x * x + y * y + z * z < reach * reach)) continue;
    others.push_back(rows.size());
    rows.push_back(*j);
    positions.insert(positions.end(), {x, y, z});
  }
  for (int row : rows) {
    types.push_back(chunk.points[row][TYPE] + 1);
    ids.push_back(chunk.atoms[row][ID]);
  }
  const int count = rows.size(), firsts[] = {0, count - 1};
  const double box[] = {-2 * reach, -2 * reach, -2 * reach, 2 * reach, 2 * reach, 2 * reach};
  std::vector<double> forces(3 * count), energies(count), virials(6 * count);
  Call call{1, count, chunk.out.width > TALLY, true, int(chunk.is_local), 0, int(chunk.left_out)};
  call.positions = positions.data(), call.types = types.data(), call.ids = ids.data();
  call.firsts = firsts, call.others = others.data(), call.box = box;
  call.forces = forces.data(), call.energies = energies.data();
  if (chunk.wanted & STRESSES) call.virials = virials.data();
  evaluate(chunk.lammps, &call);

  const auto rounded = [&](double value) { return value + chunk.rounder - chunk.rounder; };
  for (int at = 0; call.virials && at < 6 * count; at++)
    chunk.out[rows[at / 6]][TALLY + at % 6] += rounded(virials[at]);
  if (!(chunk.wanted & FORCES)) return;
  for (int at = 3; at < 3 * count; at++) {
    chunk.out[rows[at / 3]][at % 3] += rounded(forces[at]);
    chunk.out[i][at % 3] -= rounded(forces[at]);
  }
  if (!call.tally) return;
  for (int at = 0; at < count; at++) chunk.out[rows[at]][ENERGY] += rounded(energies[at]);
  chunk.out[i][VIRIAL] += rounded(call.virial);
}

}  // namespace

extern "C" {

double lockstep_cutoff(LAMMPS *lammps) { return lammps->force->pair->cutforce; }

// The squared cutoff for each two types, or what the style keeps for them under a name.
void lockstep_coefficients(LAMMPS *lammps, const char *name, double *out) {
  int types = lammps->atom->ntypes, dimensions;
  Pair *pair = lammps->force->pair;
  auto table = name ? static_cast<double **>(pair->extract(name, dimensions)) : pair->cutsq;
  for (int a = 1; a <= types; a++)
    for (int b = 1; b <= types; b++) *out++ = table[std::min(a, b)][std::max(a, b)];
}

int lockstep_widest(LAMMPS *lammps) {
  int widest = std::max(lammps->force->pair->comm_forward, lammps->force->pair->comm_reverse);
  // A hybrid style misses the width of a part that learns it only from its file.
  for (int index = 0; index < lammps->neighbor->nlist; index++) {
    const Pair *part = user_of(lammps->neighbor->lists[index]);
    if (part) widest = std::max({widest, part->comm_forward, part->comm_reverse});
  }
  return widest;
}

// A bit for each list that the named style uses, or that any does. Clears the pairs of types that
// those lists skip.
int lockstep_lists(LAMMPS *lammps, const char *name, bool *pairs) {
  if (lammps->neighbor->nlist > LISTS_MAX) return name ? 0 : -1;
  const Pair *named = name ? lammps->force->pair_match(name, 1) : nullptr;
  const int types = lammps->atom->ntypes;
  int bits = 0;
  for (int index = 0; index < lammps->neighbor->nlist; index++) {
    const NeighList *list = lammps->neighbor->lists[index];
    if (!user_of(list) || (name && user_of(list) != named)) continue;
    bits |= 1 << index;
    for (int at = 0; list->ijskip && at < types * types; at++)
      pairs[at] &= !list->iskip[at / types + 1] && !list->ijskip[at / types + 1][at % types + 1];
  }
  return bits;
}

// `crowd` has two atoms of each type, all close. Returns whether every list can be lent its pairs.
int lockstep_attach(LAMMPS *lammps, Call *crowd) {
  auto *replay = new Replay(lammps);
  delete lammps->comm;
  lammps->comm = replay;
  place_atoms(lammps, crowd);
  list_neighbours(lammps, crowd);
  bool are_plain = true;
  for (int index = 0; index < lammps->neighbor->nlist; index++) {
    const NeighList *list = lammps->neighbor->lists[index];
    are_plain &= !list->ghost && !list->occasional;
    replay->full.push_back(are_plain && is_full(list));
    replay->wanted.push_back(!user_of(list) || user_of(list)->compute_flag);
  }
  return are_plain;
}

const char *lockstep_failure() { return failure.c_str(); }

// This and the next return whether they have failed.
int lockstep_evaluate(LAMMPS *lammps, Call *call) try {
  evaluate(lammps, call);
  return false;
} catch (const std::exception &error) {
  failure = error.what();
  return true;
}

int lockstep_atom_by_atom(const Chunk *chunk) try {
  for (int begin = 0, end = 0; begin < chunk->entries; begin = end) {
    while (end < chunk->entries && chunk->firsts[end] == chunk->firsts[begin]) end++;
    add_atom(*chunk, begin, end);
  }
  return false;
} catch (const std::exception &error) {
  failure = error.what();
  return true;
}

}

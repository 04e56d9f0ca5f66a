// Calls the pair style of a serial LAMMPS on given atoms and ghosts. LAMMPS's C interface cannot:
// it makes its own ghosts whenever it builds a neighbour list. shim.py compiles and calls this.

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <deque>
#include <numeric>
#include <stdexcept>
#include <string>
#include <tuple>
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

// Nodes of different ages may share the compiled file. Without fused operations, the digits agree.
#if defined(__x86_64__) && !defined(__clang__)
#define FAST __attribute__((target_clones("avx2", "default")))
#else
#define FAST
#endif

// As `_Call` in shim.py.
struct Call {
  int owned, count, tally, is_last, is_local, answered, left_out;
  const double *positions;
  const int *types;
  const int64_t *ids;
  const int *firsts, *others;  // Every neighbour of each owned atom, and perhaps of each ghost.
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
  Rows<const double> points, ids;
  double cutoff, rounder;
  int64_t wanted, is_local, left_out, is_halved;
};

namespace {

enum { FORCES = 1, STRESSES = 2 };                      // As `Wanted` in shim.py.
enum { TYPE = 3, ENERGY = 3, VIRIAL = 4, TALLY = 5 };  // As in layout.py.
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

  // A local call needs no answers: see `for_each_pass`.
  void begin(Call *next, bool without_embedding = false) {
    call = next;
    first_zeroed = without_embedding ? 0 : call->owned;
    call->asked = NOTHING;
    seen = 0;
    while (everyone.size() < size_t(call->count)) everyone.push_back(everyone.size());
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

tagint tag_of(int64_t id) { return uint64_t(id - 1) < TAGS ? id : uint64_t(id - 1) % TAGS + 1; }

void make_room(LAMMPS *lammps, int count, const double *box) {
  if (count >= lammps->atom->nmax) lammps->atom->avec->grow(count + count / 4 + 1);
  std::fill_n(lammps->atom->mask, count, 1);
  std::copy_n(box, 3, lammps->domain->boxlo);
  std::copy_n(box + 3, 3, lammps->domain->boxhi);
  lammps->domain->set_global_box();
}

void place_atoms(LAMMPS *lammps, const Call *call) {
  Atom *atom = lammps->atom;
  make_room(lammps, call->count, call->box);
  atom->nlocal = call->owned;
  atom->nghost = call->count - call->owned;
  std::copy_n(call->positions, 3 * call->count, atom->x[0]);
  std::copy_n(call->types, call->count, atom->type);
  std::transform(call->ids, call->ids + call->count, atom->tag, tag_of);
}

// Runs the style on the atoms that are in place. `share` is for half lists of parts that exchange.
class Pass {
 public:
  Pass(LAMMPS *lammps, Call *call, Share share, bool is_halved = false)
      : lammps(lammps), replay(static_cast<Replay *>(lammps->comm)), call(call), share(share) {
    for (int index = 0; index < lammps->neighbor->nlist; index++) {
      NeighList *list = lammps->neighbor->lists[index];
      Pair *part = user_of(list);
      if (!part) continue;
      // Where only the exchanges matter, the other parts of a hybrid style have nothing to give.
      part->compute_flag = exchanges(part) || (call->is_last && share != Share::BORDER);
      if (!replay->wanted[index]) part->compute_flag = 0;
      if (index < LISTS_MAX && call->left_out >> index & 1) part->compute_flag = 0;
      if (!part->compute_flag) continue;
      const bool takes_all = is_halved || replay->full[index];
      loans.emplace_back(list, takes_all ? Share::ALL : exchanges(part) ? share : Share::HALF);
    }
  }

  void run() {
    replay->begin(call, share == Share::BORDER);
    for (Loan &loan : loans) loan.fill(lammps->atom, call->firsts, call->others);
    std::fill_n(lammps->atom->f[0], 3 * call->count, 0.0);
    lammps->neighbor->ago = 0;
    const int energy = ENERGY_GLOBAL | ENERGY_ATOM;
    const int virial = VIRIAL_FDOTR | (call->virials ? VIRIAL_ATOM : 0);
    lammps->force->pair->compute(call->tally ? energy : 0, call->tally ? virial : 0);
  }

 private:
  LAMMPS *lammps;
  Replay *replay;
  Call *call;
  Share share;
  std::deque<Loan> loans;
};

// Calls `add` with the share and the sign of each pass.
//
// A local call is for styles whose energy is a term for each pair plus each atom's embedding in its
// neighbours' density. With all their pairs listed, the owned atoms' densities are whole without an
// exchange. Ghosts get an embedding of zero, since their owners compute it. That leaves the pair
// terms on the border counted on both sides, so a pass without any embedding takes one side's away.
template <class Add>
void for_each_pass(bool is_local, Add add) {
  add(is_local ? Share::HALF_AND_BORDER : Share::HALF, 1.0);
  if (is_local) add(Share::BORDER, -1.0);
}

double virial_of(const Pair *pair) { return pair->virial[0] + pair->virial[1] + pair->virial[2]; }

void add_all(LAMMPS *lammps, Call *call, Share share, double sign) {
  Pass(lammps, call, share).run();
  if (!call->is_last) return;
  const Pair *pair = lammps->force->pair;
  for (int i = 0; i < 3 * call->count; i++) call->forces[i] += sign * lammps->atom->f[0][i];
  if (!call->tally) return;
  for (int i = 0; i < call->count; i++) call->energies[i] += sign * pair->eatom[i];
  call->virial += sign * virial_of(pair);
  if (!call->virials) return;
  for (int i = 0; i < 6 * call->count; i++) call->virials[i] += sign * pair->vatom[0][i];
}

// A row of four doubles at any address.
typedef double Four __attribute__((vector_size(32), aligned(8), may_alias));

// Puts `rows[0]` at the origin, and its neighbours around it. Returns how many `rows` that makes.
FAST int place_around(const Chunk chunk, const int *j, const int *end, int *rows) {
  const Atom *atom = chunk.lammps->atom;
  const Four *const points = reinterpret_cast<const Four *>(chunk.points.data);
  const Four centre = points[rows[0]] * Four{1, 1, 1, 0} - Four{0, 0, 0, 1};  // Types count from 1.
  const double limit = chunk.cutoff * chunk.cutoff;
  double *const positions = atom->x[0];
  int *const types = atom->type;
  tagint *const tags = atom->tag;
  const int64_t own = chunk.ids.data[rows[0]];
  std::fill_n(positions, 3, 0.0);
  types[0] = points[rows[0]][TYPE] + 1, tags[0] = tag_of(own);
  size_t count = 1;
  for (; j < end; j += 64) {
    uint64_t within = 0;  // A store whose address waits for a comparison would hold up all loads.
    for (size_t at = 0, size = std::min<size_t>(end - j, 64); at < size; at++) {
      const Four apart = points[j[at]] - centre, squares = apart * apart;
      within |= uint64_t(squares[0] + squares[1] + squares[2] < limit) << at;
    }
    for (; within; within &= within - 1) {
      const int row = j[__builtin_ctzll(within)];
      const Four apart = points[row] - centre;
      const int64_t id = chunk.ids.data[row];
      if (chunk.is_halved) {
        const auto place = std::tuple(apart[0], apart[1], apart[2]);
        if (id != own ? !takes(own, id) : place < std::tuple(0.0, 0.0, 0.0)) continue;
      }
      *reinterpret_cast<Four *>(positions + 3 * count) = apart;
      types[count] = apart[TYPE], tags[count] = tag_of(id), rows[count] = row;
      count++;
    }
  }
  return count;
}

// The atom gets the recoil of its neighbours, so that the forces add up to exactly nothing.
FAST void add_rounded(const Chunk chunk, const Call &call, const int *rows, double sign) {
  const auto rounded = [&](double value) { return sign * value + chunk.rounder - chunk.rounder; };
  const double unit = chunk.rounder ? 3 / chunk.rounder : 0;
  const auto load_of = [&](double size) {  // As `of_term` in loads.py.
    return size * (unit + 3 * unit * unit * size) + 0x1.8p20 - 0x1.8p20;
  };
  const int last = chunk.out.width - 1;
  const auto tally = [&](int row, int column, double value) {
    chunk.out[row][column] += rounded(value);
    chunk.out[row][last] += load_of(std::abs(value));
  };
  const Pair *pair = chunk.lammps->force->pair;
  for (int at = 0; call.virials && at < 6 * call.count; at++)
    tally(rows[at / 6], TALLY + at % 6, pair->vatom[0][at]);
  if (!(chunk.wanted & FORCES)) return;
  const double *const forces = chunk.lammps->atom->f[0];
  double *const own = chunk.out[rows[0]];
  Four total = {};
  for (size_t at = 1, count = call.count; at < count; at++) {
    Four force = *reinterpret_cast<const Four *>(forces + 3 * at);
    const double *f = forces + 3 * at;
    const double load = load_of(std::max({std::abs(f[0]), std::abs(f[1]), std::abs(f[2])}));
    force = sign * force + chunk.rounder - chunk.rounder;
    force[3] = load;
    total += force;
    if (call.tally) force[3] = 0, chunk.out[rows[at]][last] += load;
    *reinterpret_cast<Four *>(chunk.out[rows[at]]) += force;
  }
  *reinterpret_cast<Four *>(own) -= Four{total[0], total[1], total[2], 0};
  own[last] += total[3];
  if (!call.tally) return;
  for (int at = 0; at < call.count; at++) tally(rows[at], ENERGY, pair->eatom[at]);
  own[VIRIAL] += rounded(virial_of(pair));
}

void add_each(const Chunk &chunk, Share share, double sign) {
  std::vector<int> starts{0};
  int most = 0, firsts[] = {0, 0};
  for (int at = 1; at <= chunk.entries; at++) {
    if (at < chunk.entries && chunk.firsts[at] == chunk.firsts[at - 1]) continue;
    most = std::max(most, at * WIDTH - starts.back() + 1);
    starts.push_back(at * WIDTH);
  }
  double side = 2 * chunk.cutoff, box[] = {-side, -side, -side, side, side, side};
  make_room(chunk.lammps, most, box);
  std::vector<int> rows(most + 1), others(most);
  std::iota(others.begin(), others.end(), 1);
  Call call{1, 1, chunk.out.width > TALLY, true, int(chunk.is_local), 0, int(chunk.left_out)};
  call.firsts = firsts, call.others = others.data();
  if (chunk.wanted & STRESSES) call.virials = chunk.out.data;
  Pass pass(chunk.lammps, &call, share, chunk.is_halved);
  for (size_t at = 1; at < starts.size(); at++) {
    const int *listed = chunk.others + starts[at - 1];
    rows[0] = chunk.firsts[starts[at - 1] / WIDTH];
    call.count = place_around(chunk, listed, chunk.others + starts[at], rows.data());
    chunk.lammps->atom->nlocal = 1;
    chunk.lammps->atom->nghost = firsts[1] = call.count - 1;
    pass.run();
    add_rounded(chunk, call, rows.data(), sign);
  }
}

}  // namespace

extern "C" {

double lockstep_cutoff(LAMMPS *lammps) { return lammps->force->pair->cutforce; }

// The squared cutoff for each two types, or what a style keeps for them under a name.
void lockstep_coefficients(LAMMPS *lammps, const char *style, const char *name, double *out) {
  int types = lammps->atom->ntypes, dimensions;
  Pair *pair = lammps->force->pair_match(style, 1);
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

// `crowd` has two atoms of each type, all close. Returns how far the neighbours of ghosts must be
// listed, or -1 if some list cannot be lent its pairs.
double lockstep_attach(LAMMPS *lammps, Call *crowd) {
  auto *replay = new Replay(lammps);
  delete lammps->comm;
  lammps->comm = replay;
  place_atoms(lammps, crowd);
  lammps->neighbor->build(0);
  double ghost_cutoff = 0;
  for (int index = 0; index < lammps->neighbor->nlist; index++) {
    const NeighList *list = lammps->neighbor->lists[index];
    const Pair *part = user_of(list);
    if (list->occasional) return -1;
    replay->full.push_back(list->ghost || is_full(list));
    replay->wanted.push_back(!part || part->compute_flag);
    for (int a = 1; part && list->ghost && a <= lammps->atom->ntypes; a++) {
      for (int b = a; b <= lammps->atom->ntypes; b++) {
        const Pair *whole = lammps->force->pair;
        const double its = whole->ghostneigh ? whole->cutghost[a][b] : whole->cutforce;
        ghost_cutoff = std::max(ghost_cutoff, its);
      }
    }
  }
  return ghost_cutoff;
}

// Whether the lists that are not `left_out` all want each pair only once.
int lockstep_is_halved(LAMMPS *lammps, int left_out) {
  for (int index = 0; index < lammps->neighbor->nlist; index++) {
    const Pair *part = user_of(lammps->neighbor->lists[index]);
    if (!part || (index < LISTS_MAX && left_out >> index & 1)) continue;
    if (exchanges(part) || static_cast<Replay *>(lammps->comm)->full[index]) return false;
  }
  return true;
}

const char *lockstep_failure() { return failure.c_str(); }

// This and the next return whether they have failed.
int lockstep_evaluate(LAMMPS *lammps, Call *call) try {
  place_atoms(lammps, call);
  for_each_pass(call->is_local, [&](auto... pass) { add_all(lammps, call, pass...); });
  return false;
} catch (const std::exception &error) {
  failure = error.what();
  return true;
}

int lockstep_atom_by_atom(const Chunk *chunk) try {
  for_each_pass(chunk->is_local, [&](auto... pass) { add_each(*chunk, pass...); });
  return false;
} catch (const std::exception &error) {
  failure = error.what();
  return true;
}

}

// Calls a style's kernels on LAMMPS's atoms, with a subset of LAMMPS's neighbour list.

#pragma once

#include <algorithm>
#include <cstdint>
#include <cstring>
#include <new>
#include <utility>
#include <vector>

#include "atom.h"
#include "charges.h"
#include "comm.h"
#include "force.h"
#include "neigh_list.h"
#include "pair.h"
#include "process.h"

using namespace LAMMPS_NS;
using Words = std::vector<Word>;

constexpr int WIDTH = 8;  // Of an entry: so many neighbours of one atom.
constexpr int ENERGY = 3, STRESS = 5;  // Columns of `out`, as in md's layout.py.
enum Columns { FORCES = 4, WITH_ENERGIES = 8, WITH_STRESSES = 16 };

struct Term {  // A kernel, and its arguments after those for the atoms.
  Entry *entry;
  Words bound;
};

// Some columns of an array with a row for each atom and ghost, while LAMMPS exchanges them.
struct Exchange {
  double *data = nullptr;
  int stride, count;

  int pack(int rows, const int *chosen, int first, double *buffer) const {
    for (int n = 0; n < rows; n++)
      for (int k = 0; k < count; k++) *buffer++ = data[size_t(chosen ? chosen[n] : first + n) * stride + k];
    return rows * count;
  }
  void add(int rows, const int *chosen, const double *buffer) const {
    for (int n = 0; n < rows; n++)
      for (int k = 0; k < count; k++) data[size_t(chosen[n]) * stride + k] += *buffer++;
  }
  void replace(int rows, int first, const double *buffer) const {
    for (int n = 0; n < rows; n++)
      for (int k = 0; k < count; k++) data[size_t(first + n) * stride + k] = *buffer++;
  }
};

class Kernels {
 public:
  std::vector<Term> terms;  // Of an embedding style: densities, embedding and forces.
  std::vector<std::vector<char>> tables;
  double cutoff = 0, density_max = 0;
  bool is_embedding = false, needs_listing = true;
  Exchange exchange;

  // What `evaluate` leaves, until any style's next call.
  int all = 0, width = FORCES;
  double *out = nullptr;
  bool is_beyond_table = false;

  void evaluate(LAMMPS *lmp, Pair *pair, const NeighList *list, Columns columns) {
    const double skin = INNER_SKIN * lmp->force->angstrom;
    if (take_points(lmp->atom, skin)) list_near(lmp->atom, list, skin);
    const Word rows = all + WIDTH;
    out = scratch(OUT, rows * (width = is_embedding ? FORCES : columns));  // Its fourth column has the energies.
    std::fill_n(out, rows * width, 0.0);
    if (is_embedding) return embed(lmp, pair, list, columns > FORCES);
    for (size_t n = 1; n < chunks.size(); n++) {
      const Word from = chunks[n - 1], count = chunks[n] - from;
      for (const Term &term : terms)
        call(term, {word(&firsts[from]), count, word(&others[from * WIDTH]), count * WIDTH, word(out), rows,
                    width, word(points), rows, 4});
    }
  }

  void evaluate(LAMMPS *lmp, Pair *pair, Charges &charges, Columns columns) {
    const NeighList *list = pair->list;
    int most = 0;
    for (int n = 0; n < list->inum; n++) most = std::max(most, list->numneigh[list->ilist[n]]);
    const size_t count = (width = FORCES) * size_t((all = lmp->atom->nlocal + lmp->atom->nghost) + 1);
    std::fill_n(out = scratch(OUT, count), count, 0.0);
    charges.evaluate(lmp, pair, scratch(POINTS, count), out, reinterpret_cast<int *>(scratch(SLOPED, most / 2 + 8)), columns > FORCES);
  }

  // Adds the ghosts' values to their atoms'. LAMMPS's buffers hold at least three for each.
  void collect(LAMMPS *lmp, Pair *pair, Exchange columns) {
    exchange = columns;
    const int usual = std::exchange(pair->comm_reverse, columns.count);  // `CommTiled` heeds only this.
    lmp->comm->reverse_comm(pair);
    exchange = {}, pair->comm_reverse = usual;
  }

 private:
  typedef double Four __attribute__((vector_size(32), aligned(8), may_alias));
  enum Use { POINTS, OUT, SLOPED, DENSITIES, ENERGIES };
  static constexpr int CHUNK = 256;  // Atoms.
  static constexpr double FAR = 1e30, INNER_SKIN = 0.5;  // The second is in angstroms.

  double *points = nullptr;
  std::vector<double> held;  // The positions when the neighbours were listed.
  std::vector<int> firsts, others;
  std::vector<Word> chunks;
  Words words;

  static Word word(const void *address) { return reinterpret_cast<Word>(address); }

  // Outside the image, and with whatever it last held.
  static double *scratch(Use use, size_t count) {
    auto &[data, room] = lockstep_process.scratch[use];
    if (count > room) {
      __libc_free(data);
      room = count + count / 8;
      if (!(data = static_cast<double *>(__libc_memalign(64, room * sizeof(double))))) room = 0, throw std::bad_alloc();
    }
    return data;
  }

  void call(const Term &term, std::initializer_list<Word> before, std::initializer_list<Word> after = {}) {
    words.assign(before);
    words.insert(words.end(), term.bound.begin(), term.bound.end());
    words.insert(words.end(), after);
    if (term.entry(words.data())) throw std::bad_alloc();
  }

  // Returns whether the neighbours must be listed again.
  bool take_points(const Atom *atom, double skin) {
    all = atom->nlocal + atom->nghost;
    Four *to = reinterpret_cast<Four *>(points = scratch(POINTS, 4 * size_t(all + WIDTH)));
    const double *x = all ? atom->x[0] : nullptr, *was = held.data();
    const int *type = atom->type;
    for (size_t i = 0, end = all; i < end; i++) to[i] = Four{x[3 * i], x[3 * i + 1], x[3 * i + 2], type[i] - 1.0};
    std::fill_n(to + all, WIDTH, Four{FAR, FAR, FAR, 0});
    if (needs_listing || held.size() != 3 * size_t(all)) return true;
    Word has_moved = 0;
    for (size_t at = 0, end = held.size(); at < end; at += 3) {
      const double a = x[at] - was[at], b = x[at + 1] - was[at + 1], c = x[at + 2] - was[at + 2];
      has_moved |= a * a + b * b + c * c > skin * skin / 4;
    }
    return has_moved;
  }

  // From LAMMPS's list, so that exclusions and hybrids are as LAMMPS has them.
  void list_near(const Atom *atom, const NeighList *list, double skin) {
    held.resize(3 * size_t(all));
    if (all) std::copy_n(atom->x[0], held.size(), held.begin());
    const Four *point = reinterpret_cast<Four *>(points);
    const double limit = (cutoff + skin) * (cutoff + skin);
    size_t entries = 0;
    chunks.clear();
    for (int n = 0; n < list->inum; n++) {
      if (n % CHUNK == 0) chunks.push_back(entries);
      const int i = list->ilist[n], *from = list->firstneigh[i], count = list->numneigh[i];
      if (const size_t most = entries + count / WIDTH + 2; most > firsts.size())
        firsts.resize(most + most / 8), others.resize(firsts.size() * WIDTH);
      const Four centre = point[i];
      int *const start = &others[entries * WIDTH], *to = start;
      for (int first = 0; first < count; first += 64) {
        uint64_t near = 0;  // A store whose address waits for a comparison would hold up all loads.
        for (int k = 0, end = std::min(count - first, 64); k < end; k++) {
          const Four apart = point[from[first + k] & NEIGHMASK] - centre, square = apart * apart;
          near |= uint64_t(square[0] + square[1] + square[2] < limit) << k;
        }
        for (; near; near &= near - 1) *to++ = from[first + __builtin_ctzll(near)] & NEIGHMASK;
      }
      for (int k = 0; k < WIDTH; k++) to[k] = all + k;
      // A lone atom may have an energy, so it has an entry too.
      for (int left = std::max<int>(!is_embedding, (to - start + WIDTH - 1) / WIDTH); left--;) firsts[entries++] = i;
    }
    chunks.push_back(entries);
    needs_listing = false;
  }

  void embed(LAMMPS *lmp, Pair *pair, const NeighList *list, bool has_energies) {
    const Word rows = all + WIDTH, own = lmp->atom->nlocal, count = chunks.back();
    const Word p = word(points), f = word(firsts.data()), o = word(others.data());
    double *densities = scratch(DENSITIES, rows), *sloped = scratch(SLOPED, 4 * rows);
    double *energies = scratch(ENERGIES, own + 1);
    std::fill_n(densities, rows, 0.0);
    call(terms[0], {f, count, o, count * WIDTH, word(densities), rows, 1, p, rows, 4});
    collect(lmp, pair, {densities, 1, 1});
    call(terms[1], {p, own, 4, word(densities), own, 1}, {word(sloped), own, 4, word(energies)});
    std::copy(points + 4 * own, points + 4 * rows, sloped + 4 * own);
    exchange = {sloped + 3, 4, 1};
    lmp->comm->forward_comm(pair);
    exchange = {};
    call(terms[2], {f, count, o, count * WIDTH, word(out), rows, width, p, rows, 4, word(sloped), rows, 4});
    is_beyond_table = false;
    for (int n = 0; has_energies && n < list->inum; n++) {
      const size_t i = list->ilist[n];
      out[i * width + ENERGY] += energies[i];
      is_beyond_table |= densities[i] > density_max;
    }
  }
};

// Computes one pair style with kernels wherever that is known to be right, and else with LAMMPS's code.
//
// All ranks must decide alike, because EAM and MEAM exchange values.

#pragma once

#include <array>
#include <cmath>
#include <string>
#include <tuple>
#include <utility>

#include "compute.h"
#include "error.h"
#include "fix.h"
#include "kernels.h"
#include "modify.h"
#include "neighbor.h"
#include "screening.h"
#include "update.h"

#define HERE "Lockstep", 1

struct Open : Pair {  // Only to reach what is protected.
  using Pair::ev_init, Pair::maxeatom, Pair::offset_flag, Pair::num_tally_compute, Pair::vflag_fdotr, Pair::virial_fdotr_compute;
};

inline char failure[300];  // Of a check. From then on, LAMMPS's code computes every style that it has.

struct StandIn {
  LAMMPS *lmp;
  Open *pair;
  std::string name;
  void (*stock_compute)(Pair *, int, int);  // None for a style that LAMMPS lacks.

  std::string settings;  // These two as in `Style.read` of bindings.py.
  std::vector<std::string> coefficients;
  enum { UNBOUND, BOUND, DECLINED } status = UNBOUND;
  Kernels kernels;
  Charges charges;  // In place of a binding, for the styles that it has.
  std::vector<double> cutoffs;  // For each two types.
  double tolerance = 1e-7;

  std::string intrusion;  // Something has the address of the stock style's data, for good.
  std::string obstacle;   // In this run.
  bigint due_at = -1;     // The step's last timestep, until it has been checked.
  bool may_defer = false, is_stock_stale = false;

  bool is(const char *start) const { return name.rfind(start, 0) == 0; }

  void unbind() {
    status = charges.form ? BOUND : UNBOUND, kernels = {}, owed.clear();
    owes_stress = false, calls = due = 0;
  }

  void begin_run() {
    kernels.needs_listing = needs_coefficients = true, owes_stress = false, builds = -1;
    if (calls > checked + CALLS_BETWEEN_RUNS) due = calls;
    obstacle = find_obstacle();
    if (!stock_compute && !obstacle.empty()) lmp->error->all(HERE, "Pair style " + name + " does not work with " + obstacle);
  }

  void compute(int eflag, int vflag) {
    const Neighbor *neighbor = lmp->neighbor;
    if (lmp->update->ntimestep == owed_at && !(vflag & VIRIAL_ATOM)) settle_stress();
    const bool has_new_lists = std::exchange(builds, neighbor->ncalls) != neighbor->ncalls;
    kernels.needs_listing |= has_new_lists || !neighbor->ago;
    if (has_new_lists && is("meam")) screening.note_listing(lmp->atom);
    owes_stress = false;
    if (!is_in_use()) return is_stock_stale = false, stock_compute(pair, eflag, vflag);

    const int stress = vflag & (VIRIAL_ATOM | VIRIAL_CENTROID), energy = eflag & ENERGY_ATOM;
    const bool has_own_stress = stress && !stock_compute, defers = stress == VIRIAL_ATOM && stock_compute && may_defer;
    pair->ev_init(eflag, vflag);
    evaluate(has_own_stress ? WITH_STRESSES : eflag ? WITH_ENERGIES : FORCES);
    add_results(eflag, energy && !is_halved(), has_own_stress);
    const bool must_warn = eflag && kernels.is_embedding && !has_warned && anywhere(kernels.is_beyond_table);
    const int theirs = energy * is_halved() | ENERGY_GLOBAL * must_warn, their_stress = stress * !(has_own_stress || defers);
    if (theirs || their_stress) tally_by_stock(theirs, their_stress);
    has_warned |= must_warn;
    if (defers) owe_stress();
    if (vflag && pair->vflag_fdotr) pair->virial_fdotr_compute();
  }

  // With a variable in any fix, LAMMPS asks for each atom's stress on every timestep, and seldom
  // reads it. So its own code computes that only once it is read, at the positions of our call.
  void settle_stress() {
    if (!std::exchange(owes_stress, false)) return;
    const Atom *atom = lmp->atom;
    if (anywhere(builds != lmp->neighbor->ncalls || owed.size() != 3 * size_t(atom->nlocal + atom->nghost)))
      lmp->error->all(HERE, "Atoms have changed before their stress was read: set vectorised = false");
    swap_owed();
    tally_by_stock(0, VIRIAL_ATOM);
    swap_owed();
    Pair *whole = lmp->force->pair;
    for (size_t at = 0; whole != pair && at < 2 * owed.size(); at++) whole->vatom[0][at] += pair->vatom[0][at];
  }

  // `pair_write` takes EAM's densities from the last call of its own code.
  void end_run() {
    settle_stress();
    if (is_stock_stale && kernels.is_embedding) tally_by_stock(0, 0);
  }

  void say(const std::string &why) {
    const std::string who = why.empty() ? "Lockstep's kernel" : "LAMMPS's own code";
    const std::string text = who + " computes " + name + (why.empty() ? "" : ", because of " + why) + "\n";
    if (text != said && !lmp->comm->me) utils::logmesg(lmp, text);
    said = text;
  }

 private:
  // The stock style checks the end of each step and minimisation. It also checks the first call, the
  // hundredth, the thousandth, and then every 10,000th.
  static constexpr bigint FIRST_GAP = 100, GAP_MAX = 10000, CALLS_BETWEEN_RUNS = 100;
  bigint calls = 0, due = 0, checked = 0, checked_at = -1, builds = -1, owed_at = -1;
  bool needs_coefficients = true, owes_stress = false, has_warned = false;
  std::vector<double> owed;  // The positions.
  double owed_lj[4], owed_coulomb[4];  // Bonded pairs' weights, which a hybrid sets only for a part's call.
  std::string said;
  Screening screening;

  // ZBL's kernel takes half of each pair of a full list, and LAMMPS gives it a half list.
  bool is_halved() const { return is("zbl"); }
  double factor() const { return is_halved() ? 2 : 1; }

  bool anywhere(int is_so) const {
    int any;
    MPI_Allreduce(&is_so, &any, 1, MPI_INT, MPI_MAX, lmp->world);
    return any;
  }

  void evaluate(Columns columns) {
    is_stock_stale = true;
    if (!charges.form) return kernels.evaluate(lmp, pair, is("meam") ? pair->listfull : pair->list, columns);
    if (std::exchange(needs_coefficients, false)) charges.prepare(pair, lmp->atom->ntypes, pair->offset_flag);
    kernels.cutoff = charges.cutoff, kernels.evaluate(lmp, pair, charges, columns);
  }

  // LAMMPS screens a pair of MEAM by one atom's neighbours, and the kernel by each one's.
  bool lacks_pairs() const {
    const Neighbor *all = lmp->neighbor;
    const NeighList *own = pair->listfull;
    bool lacks = all->nex_type || all->nex_group || all->nex_mol || all->includegroup || own->molskip;
    for (int a = 1; own->iskip && a <= lmp->atom->ntypes; a++)
      for (int b = 1; b <= lmp->atom->ntypes; b++) lacks |= !own->iskip[a] && !own->iskip[b] && own->ijskip[a][b];
    return lacks;
  }

  std::string find_obstacle() const {
    if (!lmp->force->newton_pair) return "newton off";
    if (!stock_compute && is("nep") && !lmp->modify->get_compute_by_style("^heat/flux").empty())
      return "compute heat/flux, which needs the centroid stress of NEP's own plugin";
    if (charges.form && !pair->ncoultablebits) return "pair_modify table 0";
    if (charges.form && strcmp(lmp->update->integrate_style, "verlet")) return lmp->update->integrate_style;
    if (is("meam") && lmp->atom->molecular && lmp->atom->nbondtypes) return "bonds";
    // These call `single`, which needs the densities that EAM's own code leaves behind.
    const char *readers[] = {"pair/local", "group/group", "born/", "pressure/cyl", "stress/mop", "stress/cart",
                             "stress/cyl", "stress/sph", "fabric", "bond/swap", "sgcmc", "quartic"};
    std::vector<std::string> styles{lmp->force->bond_style};
    for (const Compute *each : lmp->modify->get_compute_list()) styles.push_back(each->style);
    for (const Fix *each : lmp->modify->get_fix_list()) styles.push_back(each->style);
    for (const std::string &style : styles)
      for (const char *reader : readers)
        if (is("eam") && style.rfind(reader, 0) == 0) return style;
    return "";
  }

  bool is_in_use() {
    if (!stock_compute) {
      if (pair->num_tally_compute) lmp->error->all(HERE, "Pair style " + name + " does not work with tally computes");
      return true;
    }
    if (status != BOUND) return false;
    if (*failure) return say(failure), false;
    for (const std::string *why : {&intrusion, &obstacle})
      if (!why->empty()) return say(*why), false;
    if (pair->num_tally_compute) return say("a tally compute"), false;
    if (is("meam") && lacks_pairs()) return say("excluded pairs"), false;
    if (is("meam") && anywhere(screening.is_one_sided(lmp, pair, kernels.cutoff))) return false;
    const bool is_counted = calls++ >= due;
    if (!is_counted && !is_at_an_end()) return true;
    if (is_counted) due = std::clamp(10 * (calls - 1), FIRST_GAP, calls - 1 + GAP_MAX);
    const bool is_all_checked = checked == calls - 1;
    checked = calls, checked_at = lmp->update->ntimestep;
    if (checked_at == due_at) due_at = -1;
    if (!check(is_all_checked)) return due = calls, false;
    return say(failure), !*failure;
  }

  bool is_at_an_end() const {
    const Update &u = *lmp->update;
    const bool has_converged = u.nsteps != u.laststep - u.firststep;
    const bool ends_search = u.whichflag == 2 && (has_converged || u.ntimestep == u.laststep);
    return u.ntimestep == due_at || (ends_search && u.ntimestep != checked_at);
  }

  // Atom by atom. It changes nothing that a later timestep depends on.
  // Returns false if LAMMPS's own values are not finite and no unchecked call can have caused that.
  bool check(bool is_all_checked) {
    const Atom *atom = lmp->atom;
    evaluate(WITH_ENERGIES);
    const size_t all = kernels.all;
    std::vector<double> theirs(3 * all), both(8 * all + 8);  // Forces and energy, and their differences.
    // A fix may call for forces between a timestep's tally of energies and the dump that reads it.
    const std::vector<double> energies(pair->eatom, pair->eatom + std::min<size_t>(all, pair->maxeatom));
    tally_by_stock(ENERGY_ATOM, 0, theirs.data());
    for (size_t i = 0; i < all; i++)
      for (int k = 0; k <= ENERGY; k++) {
        both[8 * i + k] = k < ENERGY ? theirs[3 * i + k] : pair->eatom[i];
        both[8 * i + 4 + k] = factor() * kernels.out[kernels.width * i + k] - both[8 * i + k];
      }
    std::copy(energies.begin(), energies.end(), pair->eatom);
    for (int first : {0, 3, 6}) kernels.collect(lmp, pair, {&both[first], 8, std::min(3, 8 - first)});
    double own[4] = {}, most[4], total = 0;  // The largest force and energy, and then differences.
    for (size_t at = 0; at < 8 * size_t(atom->nlocal); at++) {
      double &largest = own[at % 8 / 4 * 2 + (at % 4 == ENERGY)];
      largest = std::max(largest, std::isfinite(both[at]) ? std::abs(both[at]) : HUGE_VAL);
      total += at % 8 == 4 + ENERGY ? both[at] : 0;
    }
    MPI_Allreduce(own, most, 4, MPI_DOUBLE, MPI_MAX, lmp->world);
    if (is_halved()) {  // It gives a pair's energy to one of its atoms.
      MPI_Allreduce(&total, &most[3], 1, MPI_DOUBLE, MPI_SUM, lmp->world);
      most[3] = std::abs(most[3]) / std::max<bigint>(1, atom->natoms);
    }
    const double length = kernels.cutoff, allowed = tolerance * (most[0] + (most[1] + 1e-3) / length);
    if (!std::isfinite(allowed) && is_all_checked) return false;
    if (std::isfinite(allowed) && most[2] <= allowed && most[3] <= allowed * length) return true;
    snprintf(failure, sizeof failure, "a difference from the kernel of %s at timestep %lld, by %.2g in a force and %.2g in an energy",
             name.c_str(), (long long)lmp->update->ntimestep, most[2], most[3]);
    return true;
  }

  // Only for the values of single atoms. The forces go to `forces`, or nowhere.
  void tally_by_stock(int eflag, int vflag, double *forces = nullptr) {
    Open &p = *pair;
    const size_t count = 3 * size_t(lmp->atom->nlocal + lmp->atom->nghost);
    double *f = count ? lmp->atom->f[0] : nullptr, virial[6];
    const auto fields = std::tie(p.eng_vdwl, p.eng_coul, p.evflag, p.eflag_either, p.eflag_global, p.eflag_atom, p.vflag_either,
                                 p.vflag_global, p.vflag_atom, p.cvflag_atom, p.vflag_fdotr);
    const auto before = std::apply([](auto... each) { return std::tuple(each...); }, fields);
    const std::vector<double> so_far(f, f + count);
    std::copy_n(p.virial, 6, virial);
    std::fill_n(f, count, 0.0);
    stock_compute(pair, eflag, vflag);
    if (forces) std::copy_n(f, count, forces);
    std::copy(so_far.begin(), so_far.end(), f);
    std::copy_n(virial, 6, p.virial);
    auto restored = fields;
    restored = before, is_stock_stale = false;
  }

  void owe_stress() {
    owed.resize(3 * size_t(kernels.all));
    if (kernels.all) std::copy_n(lmp->atom->x[0], owed.size(), owed.begin());
    std::copy_n(lmp->force->special_lj, 4, owed_lj), std::copy_n(lmp->force->special_coul, 4, owed_coulomb);
    owes_stress = true, owed_at = lmp->update->ntimestep;
  }

  void swap_owed() {
    if (!owed.empty()) std::swap_ranges(owed.begin(), owed.end(), lmp->atom->x[0]);
    std::swap(owed_lj, lmp->force->special_lj), std::swap(owed_coulomb, lmp->force->special_coul);
  }

  void add_results(bool has_energy, bool has_energies, bool has_stresses) {
    const size_t all = kernels.all, width = kernels.width;
    const double *__restrict out = kernels.out, times = factor(), *x = all ? lmp->atom->x[0] : nullptr;
    double *__restrict f = all ? lmp->atom->f[0] : nullptr;
    for (size_t i = 0; i < all; i++)
      for (int k = 0; k < 3; k++) f[3 * i + k] += times * out[i * width + k];
    if (has_energy && pair->eflag_global && charges.form) {
      pair->eng_vdwl += charges.rest, pair->eng_coul += charges.coulomb;
    } else if (has_energy && pair->eflag_global) {
      double energy = 0;
      for (size_t i = 0; i < all; i++) energy += out[i * width + ENERGY];
      pair->eng_vdwl += times * energy;
    }
    for (size_t i = 0; has_energies && i < all; i++) pair->eatom[i] += out[i * width + ENERGY];
    for (size_t i = 0; has_stresses && i < all; i++)
      for (int k = 0; k < 6; k++) pair->vatom[i][k] += out[i * width + STRESS + k];
    for (size_t i = 0; pair->evflag && pair->vflag_global && i < all; i++) {
      const double *r = x + 3 * i, *g = out + i * width;
      const double terms[] = {r[0] * g[0], r[1] * g[1], r[2] * g[2], r[1] * g[0], r[2] * g[0], r[2] * g[1]};
      for (int k = 0; k < 6; k++) pair->virial[k] += times * terms[k];
    }
  }
};

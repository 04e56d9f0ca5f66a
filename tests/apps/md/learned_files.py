"""Writes small learned potentials with random coefficients."""

import itertools

import numpy as np

# Degrees and orders of products. Their weights are random, so only turns about z leave them alone.
_PRODUCTS = [
    [(0, 0), (0, 0)],
    [(1, 1), (0, 0), (1, -1)],
    [(2, 2), (0, 0), (1, -1), (2, -2)],
    [(3, 3), (0, 0), (2, -2), (-3, 3)],
    [(0, 1, 1), (0, 0, 0), (0, 1, -1)],
    [(1, 1, 2), (0, 0, 0), (1, 1, -2), (1, 0, -1), (-1, 1, 0)],
    [(1, 2, 3), (0, 0, 0), (1, 2, -3), (1, -1, 0)],
    [(1, 1, 2, 2), (0, 0, 0, 0), (1, -1, 2, -2), (1, 1, -1, -1)],
]
BASIS, RADIALS, DEGREES = 5, 3, 4


def _flow(value):
    if isinstance(value, dict):
        return "{" + ", ".join(f"{key}: {_flow(each)}" for key, each in value.items()) + "}"
    if isinstance(value, list | tuple | np.ndarray):
        return "[" + ", ".join(map(_flow, value)) + "]"
    return str(value)


def ace(names, basis="SBessel", core="distance", form="ShiftedScaled", powers=(1, 0.5), **bond):
    """As the entries of a `.yace` file."""
    rng, kinds = np.random.default_rng(len(names)), range(len(names))
    embedding = {"ndensity": len(powers), "FS_parameters": [x for m in powers for x in (0.9, m)]}
    embedding |= {"npoti": f"FinnisSinclair{form}", "rho_core_cutoff": 40, "drho_core_cutoff": 30}
    model = {"elements": names, "E0": -rng.random(len(names)), "deltaSplineBins": 0.0002}
    model |= {"embeddings": {kind: dict(embedding) for kind in kinds}, "bonds": {}, "functions": {}}
    for a, b in itertools.product(kinds, kinds):
        entry = {"nradmax": RADIALS, "lmax": DEGREES - 1, "nradbasemax": BASIS}
        entry |= {"radbasename": basis, "radparameters": [2.5]}
        entry["radcoefficients"] = rng.uniform(-0.3, 0.3, (RADIALS, DEGREES, BASIS))
        entry |= {"prehc": 0.8 if core == "zbl" else 300, "lambdahc": 1.25, "dcut": 0.5}
        entry |= {"rcut": 5 - 0.25 * (a + b), "rcut_in": 0, "dcut_in": 0}
        if core != "density":
            entry |= {"rcut_in": 1.75 + 0.125 * (a + b), "dcut_in": 0.5 + 0.125 * (a + b)}
        model["bonds"][a, b] = entry | {"inner_cutoff_type": core} | bond

    def function(centre, others, ns, degrees, *orders):
        weights = np.outer(rng.uniform(-1, 1, len(orders)), rng.uniform(-1, 1, len(powers)))
        weights += (len(ns) == 3) * rng.uniform(-0.2, 0.2, weights.shape)
        entry = {"mu0": centre, "rank": len(ns), "ndensity": len(powers)}
        entry |= {"num_ms_combs": len(orders), "mus": others, "ns": ns, "ls": degrees}
        return entry | {"ms_combs": np.ravel(orders), "ctildes": weights.ravel() / len(ns) ** 3}

    for centre in kinds:
        singles = itertools.product(kinds, range(1, BASIS + 1))
        listed = [function(centre, [other], [n], [0], [0]) for other, n in singles]
        for degrees, *orders in sorted(_PRODUCTS * 3 * len(names), key=lambda each: len(each[0])):
            others = np.sort(rng.integers(len(names), size=len(degrees)))
            ns = rng.integers(1, RADIALS + 1, len(degrees))
            listed.append(function(centre, others, ns, degrees, *orders))
        model["functions"][centre] = listed
    return model


def write_yace(path, model):
    lines = []
    for key, value in model.items():
        if not isinstance(value, dict):
            lines.append(f"{key}: {_flow(value)}")
            continue
        lines.append(f"{key}:")
        for name, entry in value.items():
            if key == "functions":
                lines += [f"  {name}:", *(f"    - {_flow(each)}" for each in entry)]
            else:
                lines.append(f"  {_flow(name)}: {_flow(entry)}")
    path.write_text("\n".join(lines) + "\n")
    return path.name


# Degrees, and those to which they are coupled.
_INVARIANTS = [
    ([0, 0], []),
    ([2, 2], []),
    ([1, 2, 3], [3]),
    ([2, 1, 1], [1]),
    ([1, 2, 2, 1], [1, 1]),
    ([1, 2, 2, 1], [2, 2]),
    ([1, 1, 2, 1, 1], [1, 2, 1]),
    ([1, 1, 1, 2, 0, 1], [2, 2, 1, 1]),
]


def b_basis(names, **options):
    """As the blocks of a `.yaml` file, with the elements and functions in no order."""
    model, rng, blocks = ace(names, **options), np.random.default_rng(5), {}
    renamed = {"nradmax": "nradmaxi", "lmax": "lmaxi", "nradbasemax": "nradbaseij"}
    renamed |= {"rcut": "rcutij", "dcut": "dcutij", "rcut_in": "r_in", "dcut_in": "delta_in"}
    renamed |= {"radbasename": "radbase", "ndensity": "ndensityi", "FS_parameters": "parameters"}
    renamed |= {"rho_core_cutoff": "rho_core_cut", "drho_core_cutoff": "drho_core_cut"}
    for a, b in sorted(model["bonds"], key=lambda pair: pair[0] != pair[1]):
        block = model["bonds"][min(a, b), max(a, b)] | (model["embeddings"][a] if a == b else {})
        block["core-repulsion"] = [block.pop("prehc"), block.pop("lambdahc")]
        key = (*dict.fromkeys([names[a], names[b]]),)
        blocks[key] = {renamed.get(name, name): each for name, each in block.items()}
    for centre in names:
        listed = [([other], [n + 1], [0], []) for other in names for n in range(BASIS)]
        for degrees, inner in _INVARIANTS:
            others, ns = rng.choice(names, len(degrees)), rng.integers(RADIALS, size=len(degrees))
            listed.append((others, ns + 1, degrees, inner))
        listed.append((*listed[-3][:3], [3, 3]))
        for others, ns, degrees, inner in (listed[at] for at in rng.permutation(len(listed))):
            weights = rng.uniform(-1, 1, model["embeddings"][0]["ndensity"]) / len(ns) ** 3
            entry = {"type": " ".join([centre, *others]), "nr": ns, "nl": degrees, "c": weights}
            block = blocks.setdefault((centre, *sorted({*others} - {centre})), {})
            block.setdefault("nbody", []).append(entry | ({"lint": inner} if inner else {}))
    return [{"speciesblock": " ".join(key), "nbody": []} | each for key, each in blocks.items()]


def write_yaml(path, blocks):
    lines = ["global: {DeltaSplineBins: 0.0002}", "species:", *(f"  - {_flow(x)}" for x in blocks)]
    path.write_text("\n".join(lines) + "\n")
    return path.name


def write_active_set(path, blocks, densities=1):
    centres = [each["type"].split()[0] for block in blocks for each in block["nbody"]]
    sizes = {name: centres.count(name) * densities for name in centres}
    rng = np.random.default_rng(2)
    with path.open("wb") as file:
        np.savez(file, **{name: rng.normal(size=(size, size)) for name, size in sizes.items()})
    return path.name


def write_mtp(path, species, order=None):
    """Its scalars are single moments, contractions of two, and products of those."""
    rng = np.random.default_rng(species)
    powers = [each for each in itertools.product(range(5), repeat=3) if sum(each) <= 4]
    basic = [(n, *each) for n in range(2) for each in powers if sum(each) <= 4 - 2 * n]
    singles, times = [basic.index((n, 0, 0, 0)) for n in range(2)], []
    contractions = [(0, 0, 1), (0, 1, 1), (0, 1, 2), (0, 0, 3), (0, 0, 4)]
    for target, (n, other, rank) in enumerate(contractions, len(basic)):
        for each in powers:
            ways = sum(
                (*map(axes.count, range(3)),) == each
                for axes in itertools.product(range(3), repeat=rank)
            )
            if ways:
                times.append((basic.index((n, *each)), basic.index((other, *each)), ways, target))
    last = len(basic) + len(contractions)
    times += [(singles[1], len(basic), 1, last), (last, len(basic) + 2, 1, last + 1)]
    scalars = [*singles, *range(len(basic), last + 2)]

    def braced(values):
        return _flow(values).replace("[", "{").replace("]", "}")

    lines = ["MTP", "version = 1.1.0", "potential_name = MTP1m", "scaling = 0.05"]
    lines += [f"species_count = {species}", "potential_tag = ", "radial_basis_type = RBChebyshev"]
    lines += ["\tmin_dist = 1.9", "\tmax_dist = 5", "\tradial_basis_size = 6"]
    lines += ["\tradial_funcs_count = 2", "\tradial_coeffs"]
    for a, b in itertools.product(order or range(species), repeat=2):
        rows = rng.uniform(-0.1, 0.1, (2, 6))
        lines += [f"\t\t{a}-{b}", *(f"\t\t\t{braced(row)}" for row in rows)]
    lines += [
        f"alpha_moments_count = {last + 2}",
        f"alpha_index_basic_count = {len(basic)}",
        f"alpha_index_basic = {braced(basic)}",
        f"alpha_index_times_count = {len(times)}",
        f"alpha_index_times = {braced(times)}",
        f"alpha_scalar_moments = {len(scalars)}",
        f"alpha_moment_mapping = {braced(scalars)}",
        f"species_coeffs = {braced(-rng.random(species))}",
        f"moment_coeffs = {braced(rng.uniform(-1, 1, len(scalars)))}",
    ]
    path.write_text("\n".join(lines) + "\n")
    return path.name


def write_nep(path, names, kind="nep4_zbl", degrees=(4, 2, 1), zbl="1 2", cutoffs="5 4"):
    rng, kinds, generation = np.random.default_rng(1), len(names), int(kind[3])
    inputs = 4 + 3 * (degrees[0] + np.count_nonzero(degrees[1:]))
    count = (kinds if generation > 3 else 1) * (11 * (inputs + 2) + (generation == 5))
    count += 1 + kinds**2 * (4 * 7 + 3 * 5) + inputs
    lines = [f"{kind} {kinds} {' '.join(names)}", *[f"zbl {zbl}"] * kind.endswith("zbl")]
    lines += [f"cutoff {cutoffs} 200 100", "n_max 3 2", "basis_size 6 4"]
    lines += [f"l_max {' '.join(map(str, degrees))}", "ANN 11 0"]
    lines += map(str, rng.uniform(-0.7, 0.7, count))
    for _ in range(kinds * (kinds + 1) // 2 * (zbl == "0 0")):
        lines += map(str, [rng.uniform(0.5, 1.2), rng.uniform(1.8, 2.5), *rng.uniform(0.1, 2, 8)])
    path.write_text("\n".join(lines) + "\n")
    return path.name


def convert_nep(path, references):
    """From three elements with flexible repulsions to GPUMD's format 1, in its order."""
    first, *lines = path.read_text().splitlines()
    numbers = np.array(lines[6:])
    networks, radial, angular, scales, repulsions = np.split(
        numbers, -np.cumsum([60, 22, 135, 252])[::-1]
    )
    both = [each.reshape(-1, 9).T.ravel() for each in (radial, angular)]
    blocks = {
        "q_scaler": scales,
        "Parameters": [*networks, *both[0], *both[1]],
        "zbl_parameters": repulsions,
    }
    lines = [
        first.replace("nep4_zbl", "nep"),
        "format_version 1",
        "",
        "model nep # Energies.",
        *lines[:6],
    ]
    for name, values in blocks.items():
        lines += [f"@ {name} {len(values)}", " ".join(values[:7]), *values[7:]]
    path.write_text("\n".join([*lines, f"energy_reference {' '.join(map(str, references))}", ""]))

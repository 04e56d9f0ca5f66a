# The bundled Stillinger-Weber read past its table

It has parameters for one element, and applies them to atoms of any type. When it came to share the kernel of `pair_style sw`, that kernel took each central atom's type as a row of the table.
With two types it read whatever lay behind. Four energies came out of one input in twelve runs, mostly without an error. No release had this.

The manual's own example showed it, as a force that was not finite in about one run of three. Its test checks only that the example runs.
We first blamed a race in Numba's cache between the kernel's two precisions, and then unfilled memory, which `MALLOC_PERTURB_` ruled out.
That race was real too, though we never saw it strike: two processes take the same free file name. Each file is now named for its types and processor.

A table for one type now serves all types, for the central atom as for its neighbours. `test_md_types_alike.py` compares mixtures with the element.

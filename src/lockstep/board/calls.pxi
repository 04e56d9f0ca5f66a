# The call of a task in a loop is unpickled once, with holes where the inputs and the turn go.

@cython.final
cdef class Hole:
    cdef Py_ssize_t index

    def __init__(self, Py_ssize_t index):
        self.index = index


cpdef object fill_holes(template, list values):
    cdef list items
    if type(template) is Hole:
        return values[(<Hole>template).index]
    if type(template) is list or type(template) is tuple:
        items = [fill_holes(each, values) for each in template]
        return items if type(template) is list else tuple(items)
    if type(template) is dict:
        return {key: fill_holes(each, values) for key, each in (<dict>template).items()}
    return template

! The calls of lockstep.h, which describes them, for Fortran 2018. Compile it with your program.
! An array with the shape (3, n) here has the shape (n, 3) in the analysis.
module lockstep
  use, intrinsic :: iso_c_binding
  implicit none
  private
  public :: lockstep_init, lockstep_begin_step, lockstep_put, lockstep_get, lockstep_file
  public :: lockstep_end_step
  integer, parameter, public :: LOCKSTEP_CHECKPOINT = 1, LOCKSTEP_STOP = 2, LOCKSTEP_REPLAY = 4

  interface
    type(c_funptr) function dlsym(library, name) bind(C)
      import
      type(c_ptr), value :: library
      character(kind=c_char) :: name(*)
    end function
    integer(c_size_t) function strlen(text) bind(C)
      import
      type(c_ptr), value :: text
    end function
  end interface

  abstract interface
    integer(c_int64_t) function init_call() bind(C)
      import
    end function
    integer(c_int) function begin_call() bind(C)
      import
    end function
    subroutine put_call(name, data, dtype, axes, sizes) bind(C)
      import
      character(kind=c_char) :: name(*), dtype(*)
      type(c_ptr), value :: data
      integer(c_int), value :: axes
      integer(c_int64_t) :: sizes(*)
    end subroutine
    integer(c_int64_t) function get_call(name, into, room) bind(C)
      import
      character(kind=c_char) :: name(*)
      type(c_ptr), value :: into
      integer(c_int64_t), value :: room
    end function
    type(c_ptr) function file_call(name) bind(C)
      import
      character(kind=c_char) :: name(*)
    end function
    subroutine end_call() bind(C)
    end subroutine
  end interface

contains

  logical function finds(name, address)
    character(*), intent(in) :: name
    type(c_funptr), intent(out) :: address
    address = dlsym(c_null_ptr, "lockstep_1_" // name // c_null_char)
    finds = c_associated(address)
  end function

  integer(c_int64_t) function lockstep_init()
    type(c_funptr) :: address
    procedure(init_call), pointer :: found
    lockstep_init = 0
    if (.not. finds("init", address)) return
    call c_f_procpointer(address, found)
    lockstep_init = found()
  end function

  integer function lockstep_begin_step()
    type(c_funptr) :: address
    procedure(begin_call), pointer :: found
    lockstep_begin_step = 0
    if (.not. finds("begin_step", address)) return
    call c_f_procpointer(address, found)
    lockstep_begin_step = found()
  end function

  subroutine lockstep_put(name, data, dtype)
    character(*), intent(in) :: name, dtype
    type(*), intent(in), target, contiguous :: data(..)
    type(c_funptr) :: address
    procedure(put_call), pointer :: found
    integer(c_int64_t) :: sizes(rank(data))
    integer :: axis
    if (.not. finds("put", address)) return
    call c_f_procpointer(address, found)
    sizes = [(size(data, axis, c_int64_t), axis = rank(data), 1, -1)]
    call found(trim(name) // c_null_char, c_loc(data), dtype // c_null_char, rank(data), sizes)
  end subroutine

  ! `room` is in bytes. Without `into` and `room` it only gives the array's bytes.
  integer(c_int64_t) function lockstep_get(name, into, room)
    character(*), intent(in) :: name
    type(*), target, contiguous, optional :: into(..)
    integer(c_int64_t), intent(in), optional :: room
    type(c_funptr) :: address
    procedure(get_call), pointer :: found
    lockstep_get = -1
    if (.not. finds("get", address)) return
    call c_f_procpointer(address, found)
    if (present(into)) then
      if (.not. present(room)) error stop "lockstep_get: give the room of `into`, in bytes"
      lockstep_get = found(trim(name) // c_null_char, c_loc(into), room)
    else
      lockstep_get = found(trim(name) // c_null_char, c_null_ptr, 0_c_int64_t)
    end if
  end function

  function lockstep_file(name) result(path)
    character(*), intent(in) :: name
    character(:), allocatable :: path
    type(c_funptr) :: address
    procedure(file_call), pointer :: found
    type(c_ptr) :: text
    character(kind=c_char), pointer :: letters(:)
    path = name
    if (.not. finds("file", address)) return
    call c_f_procpointer(address, found)
    text = found(trim(name) // c_null_char)
    call c_f_pointer(text, letters, [strlen(text)])
    path = transfer(letters, repeat(" ", size(letters)))
  end function

  subroutine lockstep_end_step()
    type(c_funptr) :: address
    procedure(end_call), pointer :: found
    if (.not. finds("end_step", address)) return
    call c_f_procpointer(address, found)
    call found()
  end subroutine
end module

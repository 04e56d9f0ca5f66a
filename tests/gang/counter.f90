! Each step adds the sum of all ranks' counts, of which only a restart file has the second.
program counter
  use mpi
  use lockstep
  implicit none
  integer :: error, rank, flags, unit
  integer(8) :: shown(3, 2), hidden, total
  call MPI_Init(error)
  call MPI_Comm_rank(MPI_COMM_WORLD, rank, error)
  shown = reshape([1, 2, 3, 4, 5, 6], [3, 2])
  hidden = rank
  if (lockstep_init() > 0) then
    if (lockstep_get("shown", shown, 48_8) /= lockstep_get("shown")) stop 2
    open(newunit=unit, file=lockstep_file("restart"))
    read(unit, *) hidden
    close(unit)
  end if
  do
    flags = lockstep_begin_step()
    if (iand(flags, LOCKSTEP_STOP) /= 0) exit
    hidden = hidden + 1
    call MPI_Allreduce(hidden, total, 1, MPI_INTEGER8, MPI_SUM, MPI_COMM_WORLD, error)
    shown = shown + total
    call lockstep_put("shown", shown, "i8")
    if (iand(flags, LOCKSTEP_CHECKPOINT) /= 0) then
      open(newunit=unit, file=lockstep_file("restart"))
      write(unit, *) hidden
      close(unit)
    end if
    call lockstep_end_step()
  end do
  call MPI_Finalize(error)
end program

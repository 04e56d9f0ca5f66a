/* Two chemicals that react and diffuse into spots (Gray and Scott), on strips of a periodic grid.
 * It is an ordinary MPI program, but for the lines that name Lockstep. spots.py runs it. */
#include <lockstep.h>
#include <mpi.h>
#include <stdlib.h>

enum { SIZE = 192, STEPS = 60, TIMESTEPS = 100 };
typedef double Row[SIZE][2];

static void advance(Row *old, Row *new, int rows, int up, int down) {
    MPI_Sendrecv(old + 1, 2 * SIZE, MPI_DOUBLE, up, 0, old + rows + 1, 2 * SIZE, MPI_DOUBLE, down, 0,
                 MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    MPI_Sendrecv(old + rows, 2 * SIZE, MPI_DOUBLE, down, 1, old, 2 * SIZE, MPI_DOUBLE, up, 1,
                 MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    for (int y = 1; y <= rows; y++)
        for (int x = 0; x < SIZE; x++) {
            double u = old[y][x][0], v = old[y][x][1], flow[2];
            for (int c = 0; c < 2; c++)
                flow[c] = old[y - 1][x][c] + old[y + 1][x][c] + old[y][(x + SIZE - 1) % SIZE][c] +
                          old[y][(x + 1) % SIZE][c] - 4 * old[y][x][c];
            new[y][x][0] = u + 0.16 * flow[0] - u * v * v + 0.035 * (1 - u);
            new[y][x][1] = v + 0.08 * flow[1] + u * v * v - 0.095 * v;
        }
}

int main(void) {
    int rank, ranks;
    MPI_Init(NULL, NULL);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &ranks);
    int top = SIZE * rank / ranks, rows = SIZE * (rank + 1) / ranks - top;
    Row *field = calloc(rows + 2, sizeof(Row)), *spare = calloc(rows + 2, sizeof(Row));

    int64_t step = lockstep_init();
    if (step > 0)
        lockstep_get("field", field + 1, rows * sizeof(Row));
    else
        for (int y = 0; y < rows; y++)
            for (int x = 0; x < SIZE; x++) {
                int is_seed = abs(top + y - SIZE / 2) < 8 && abs(x - SIZE / 2) < 8;
                field[y + 1][x][0] = is_seed ? 0.5 : 1;
                field[y + 1][x][1] = is_seed ? 0.25 : 0;
            }

    for (; step < STEPS && !(lockstep_begin_step() & LOCKSTEP_STOP); step++) {
        for (int timestep = 0; timestep < TIMESTEPS; timestep += 2) {
            advance(field, spare, rows, (rank + ranks - 1) % ranks, (rank + 1) % ranks);
            advance(spare, field, rows, (rank + ranks - 1) % ranks, (rank + 1) % ranks);
        }
        lockstep_put("field", field + 1, "f8", 3, (int64_t[]){rows, SIZE, 2});
        lockstep_end_step();
    }
    return MPI_Finalize();
}

/* Copies between layouts. Nothing here computes, so nothing here can change a bit. */

typedef int32_t Bits __attribute__((may_alias)); /* of one float */
typedef float Four __attribute__((vector_size(16), aligned(4), may_alias));

/* A matrix in memory: the steps from one row to the next, and from one column to the next. */
typedef struct {
    float *values;
    Index down, across;
} Matrix;

/* Copies a line that is too short to be worth a call of `memcpy`. */
static inline __attribute__((always_inline)) void copy_line(float *to, const float *from,
                                                            Index count) {
    for (; count >= 4; count -= 4, to += 4, from += 4) {
        *(Four *)to = *(const Four *)from;
        __asm__("" : "+r"(to)); /* or the compiler would call `memcpy` after all */
    }
    EACH (i, 3)
        if (i < count)
            to[i] = from[i];
}

static inline void transpose_four(float *to, Index to_step, const float *from, Index from_step) {
    Four rows[4];
    EACH (i, 4)
        rows[i] = *(const Four *)(from + i * from_step);
    EACH (round, 2) {
        Four a = rows[0], b = rows[1], c = rows[2], d = rows[3];
        rows[0] = (Four){a[0], c[0], a[1], c[1]}, rows[1] = (Four){a[2], c[2], a[3], c[3]};
        rows[2] = (Four){b[0], d[0], b[1], d[1]}, rows[3] = (Four){b[2], d[2], b[3], d[3]};
    }
    EACH (i, 4)
        *(Four *)(to + i * to_step) = rows[i];
}

static Matrix turned(Matrix matrix) { return (Matrix){matrix.values, matrix.across, matrix.down}; }

static void copy_matrix(Matrix to, Matrix from, Index rows, Index columns) {
    if (to.across != 1 && to.down == 1) {
        copy_matrix(turned(to), turned(from), columns, rows);
        return;
    }
    Index row = 0;
    if (to.across == 1 && from.across == 1)
        for (; row < rows; row++)
            copy_line(to.values + row * to.down, from.values + row * from.down, columns);
    if (to.across == 1 && from.down == 1)
        for (; row + 4 <= rows; row += 4) {
            float *line = to.values + row * to.down;
            Index column = 0;
            for (; column + 4 <= columns; column += 4)
                transpose_four(line + column, to.down, from.values + row + column * from.across,
                               from.across);
            for (; column < columns; column++)
                EACH (i, 4)
                    line[i * to.down + column] = from.values[row + i + column * from.across];
        }
    for (; row < rows; row++)
        for (Index column = 0; column < columns; column++)
            to.values[row * to.down + column * to.across] =
                from.values[row * from.down + column * from.across];
}

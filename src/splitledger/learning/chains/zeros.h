/* Leaves the zeros out of a study's values, and puts them back: see the sparse cut in wire.py.
 * A bitmap has a bit for each value, lowest bit first. Nothing here computes with a value. */

static uint8_t kept_lanes[256][8], source_lanes[256][8]; /* for each byte of a bitmap */

static void number_lanes(void) {
    for (int marks = 0; marks < 256; marks++)
        for (int lane = 0, kept = 0; lane < 8; lane++)
            if (marks >> lane & 1)
                kept_lanes[marks][kept] = lane, source_lanes[marks][lane] = kept++;
            else
                source_lanes[marks][lane] = 0x80; /* whose sign says that it is zero */
}

typedef struct {
    char *whole, *thin;
    uint8_t *bitmap;
    Index count, value_bytes, thin_bytes;
    Index done, kept; /* values of the whole, and of the thin */
} Thinning;

#ifdef __x86_64__
#define EIGHT_AT_ONCE __attribute__((target("avx2,popcnt")))
#define LANES_OF(table, marks) _mm256_cvtepi8_epi32(_mm_loadl_epi64((const __m128i *)table[marks]))

EIGHT_AT_ONCE static void mark_quickly(Thinning *work) {
    const __m256i *whole = (const __m256i *)work->whole;
    uint8_t *bitmap = work->bitmap;
    Index eights = work->count / 8;
    for (Index i = 0; i < eights; i++) {
        __m256i zeros = _mm256_cmpeq_epi32(_mm256_loadu_si256(whole + i), _mm256_setzero_si256());
        bitmap[i] = ~_mm256_movemask_ps(_mm256_castsi256_ps(zeros));
    }
    work->done = 8 * eights;
}

/* Both stop before a vector would reach beyond the thin values' buffer. */
EIGHT_AT_ONCE static void move_quickly(Thinning *work, bool fills) {
    __m256i *whole = (__m256i *)work->whole;
    const uint8_t *bitmap = work->bitmap;
    char *thin = work->thin;
    Index i = 0, kept = 0, eights = work->count / 8, last = work->thin_bytes / 4 - 8;
    for (; i < eights && kept <= last; kept += __builtin_popcount(bitmap[i++])) {
        __m256i *some = (__m256i *)(thin + 4 * kept);
        __m256i lanes = fills ? LANES_OF(source_lanes, bitmap[i]) : LANES_OF(kept_lanes, bitmap[i]);
        __m256i moved =
            _mm256_permutevar8x32_epi32(_mm256_loadu_si256(fills ? some : whole + i), lanes);
        moved = _mm256_andnot_si256(_mm256_srai_epi32(lanes, 31), moved);
        _mm256_storeu_si256(fills ? whole + i : some, moved);
    }
    work->done = 8 * i, work->kept = kept;
}
#endif

/* Marks the values of four bytes that have any bit set. */
static void mark(Thinning *work, bool has_avx2) {
#ifdef __x86_64__
    if (has_avx2)
        mark_quickly(work);
#endif
    memset(work->bitmap + work->done / 8, 0, parts(work->count, 8) - work->done / 8);
    for (Index i = work->done; i < work->count; i++)
        work->bitmap[i / 8] |= (memcmp(work->whole + 4 * i, "\0\0\0", 4) != 0) << i % 8;
}

/* Has no branch on a bit, which no processor could foresee. */
static inline __attribute__((always_inline)) bool move_each(Thinning *work, bool fills,
                                                            const Index size) {
    char *whole = work->whole, *thin = work->thin;
    const uint8_t *bitmap = work->bitmap;
    Index i = work->done, kept = work->kept, count = work->count, room = work->thin_bytes / size;
    for (; i < count && kept < room; i++) {
        uint32_t is_kept = bitmap[i >> 3] >> (i & 7) & 1, value = 0;
        memcpy(&value, fills ? thin + size * kept : whole + size * i, size);
        value &= -is_kept;
        memcpy(fills ? whole + size * i : thin + size * kept, &value, size);
        kept += is_kept;
    }
    if (fills)
        memset(whole + size * i, 0, size * (count - i));
    work->kept = kept;
    for (; i < count; i++)
        if (bitmap[i >> 3] >> (i & 7) & 1)
            return false;
    return true;
}

/* Moves the marked values into the thin buffer, of which it may write all. If it `fills`, it moves
 * them back instead. Returns false if that buffer is too short. */
static bool move(Thinning *work, bool fills, bool has_avx2) {
#ifdef __x86_64__
    if (has_avx2 && work->value_bytes == 4)
        move_quickly(work, fills);
#endif
    switch (work->value_bytes) {
    case 1:
        return fills ? move_each(work, true, 1) : move_each(work, false, 1);
    case 2:
        return fills ? move_each(work, true, 2) : move_each(work, false, 2);
    default:
        return fills ? move_each(work, true, 4) : move_each(work, false, 4);
    }
}

/* Divides a convolution into pieces in which every pixel has the same taps.
 *
 * A tap is one place in a filter. Near an edge some taps fall on the padding, and with a stride a
 * transposed filter reaches each pixel with only some of its taps. A piece lists only taps that
 * fall inside the source. So nothing is padded or multiplied by zero, and no offset can leave a
 * tensor, whatever the layer's settings are.
 *
 * The target's pixels are first divided into boxes, which fit a core's cache. The order of boxes,
 * pieces and pixels is the order in which a weight's gradient is added up. To change it, or either
 * constant below, changes the bits that a stored run replays to. */

enum { BOX_PIXELS = 1024, BOX_WIDTH = 128 };
enum { AXES = 4 }; /* studies, slices, rows and columns; a filter has one tap along the studies */

typedef struct {
    float *values;
    Index channels, size[AXES], step[AXES];
} Maps;
typedef struct {
    Index taps, stride, padding, dilation;
} Axis;

/* Evenly spaced places along an axis of the target, which have the same evenly spaced taps. */
typedef struct {
    Index first, count;
    Index source; /* the place that the first tap of the first pixel reads */
    Index first_tap, taps, tap_step, source_tap_step;
} Run;

typedef struct {
    Maps source, target;
    Axis axes[AXES];
    bool is_transposed;
    Index taps, boxes, bands[AXES]; /* a box is one band of each axis */
    Run *runs[AXES];
    Index *first_run[AXES]; /* of each band, and then the number of runs */
} Layer;

static Index values_in(const Maps *maps) {
    return maps->channels * maps->size[0] * maps->size[1] * maps->size[2] * maps->size[3];
}

static Run run_at(const Layer *layer, int a, Index place) {
    Axis axis = layer->axes[a];
    Run run = {.first = place, .count = 1};
    for (Index tap = 0; tap < axis.taps; tap++) {
        Index reach = tap * axis.dilation - axis.padding, source = place * axis.stride + reach;
        if (layer->is_transposed)
            source = (place - reach) % axis.stride ? -1 : (place - reach) / axis.stride;
        if (source < 0 || source >= layer->source.size[a])
            continue;
        if (run.taps == 0)
            run.first_tap = tap, run.source = source;
        if (run.taps++ == 1)
            run.tap_step = tap - run.first_tap, run.source_tap_step = source - run.source;
    }
    return run;
}

/* Fills in the layer's boxes and runs. Returns false if memory is short. */
static bool divide(Layer *layer) {
    Index room = BOX_PIXELS;
    layer->boxes = 1;
    for (int a = AXES - 1; a >= 0; a--) {
        Index size = layer->target.size[a], count = 0;
        Index bands = parts(size, a == AXES - 1 ? BOX_WIDTH : room);
        Index spacing = layer->is_transposed ? layer->axes[a].stride : 1;
        room /= parts(size, bands);
        layer->boxes *= layer->bands[a] = bands;
        Run *runs = layer->runs[a] = malloc(size * sizeof(Run));
        if (!runs || !(layer->first_run[a] = malloc((bands + 1) * sizeof(Index))))
            return false;
        for (Index band = 0; band < bands; band++) {
            Index first = size * band / bands, end = size * (band + 1) / bands;
            layer->first_run[a][band] = count;
            for (Index phase = first; phase < least(first + spacing, end); phase++)
                for (Index place = phase; place < end; place += spacing) {
                    Run run = run_at(layer, a, place),
                        *last = place > phase ? &runs[count - 1] : NULL;
                    if (last && last->taps == run.taps && last->first_tap == run.first_tap)
                        last->count++;
                    else
                        runs[count++] = run;
                }
        }
        layer->first_run[a][bands] = count;
    }
    return true;
}

static void free_runs(Layer *layer) {
    for (int a = 0; a < AXES; a++)
        free(layer->runs[a]), free(layer->first_run[a]);
}

/* One run of each axis, spelt out as offsets. It also marks how far its box has been walked. */
typedef struct {
    Index pixels, sources[BOX_PIXELS], targets[BOX_PIXELS];
    Index taps, *tap_sources, *tap_numbers; /* each has room for all the layer's taps */
    Index first[AXES], end[AXES], next[AXES];
} Piece;

static void open_box(const Layer *layer, Index box, Piece *piece) {
    for (int a = AXES - 1; a >= 0; box /= layer->bands[a--]) {
        const Index *band = layer->first_run[a] + box % layer->bands[a];
        piece->next[a] = piece->first[a] = band[0], piece->end[a] = band[1];
    }
}

/* Lists the offsets of a grid's points, and returns how many there are. */
#if defined(__x86_64__) && defined(__GLIBC__)
__attribute__((target_clones("avx512f", "avx2", "default")))
#endif
static Index list_grid(Index *restrict to, Index first, const Index *counts, const Index *steps) {
    Index listed = 0;
    for (Index i = 0; i < counts[0]; i++)
        for (Index j = 0; j < counts[1]; j++)
            for (Index k = 0; k < counts[2]; k++) {
                Index offset = first + i * steps[0] + j * steps[1] + k * steps[2];
                for (Index l = 0; l < counts[3]; l++, offset += steps[3])
                    to[listed++] = offset;
            }
    return listed;
}

/* Moves on to the box's next piece. Returns false if there is none. */
static bool next_piece(const Layer *layer, Piece *piece) {
    if (piece->next[0] == piece->end[0])
        return false;
    Index source = 0, target = 0, number = 0, taps_within = 1;
    Index pixels[AXES], sources[AXES], targets[AXES], taps[AXES], tap_sources[AXES], numbers[AXES];
    for (int a = AXES - 1; a >= 0; taps_within *= layer->axes[a--].taps) {
        const Run *run = &layer->runs[a][piece->next[a]];
        Index stride = layer->axes[a].stride;
        source += run->source * layer->source.step[a];
        target += run->first * layer->target.step[a];
        number += run->first_tap * taps_within;
        pixels[a] = run->count, taps[a] = run->taps;
        sources[a] = layer->source.step[a] * (layer->is_transposed ? 1 : stride);
        targets[a] = layer->target.step[a] * (layer->is_transposed ? stride : 1);
        tap_sources[a] = run->source_tap_step * layer->source.step[a];
        numbers[a] = run->tap_step * taps_within;
    }
    piece->pixels = list_grid(piece->sources, source, pixels, sources);
    list_grid(piece->targets, target, pixels, targets);
    piece->taps = list_grid(piece->tap_sources, 0, taps, tap_sources);
    list_grid(piece->tap_numbers, number, taps, numbers);
    for (int a = AXES - 1; ++piece->next[a] == piece->end[a] && a > 0; a--)
        piece->next[a] = piece->first[a];
    return true;
}

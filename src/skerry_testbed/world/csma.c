// The event loop of csma.py, function for function, for large fleets. csma.py is the definition and explains
// the model; csma_native.py loads this. Both draw the same random numbers in the same order, and so give the
// same results to the last bit, which tests/world/test_csma_native.py checks.

#include <math.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>

// DIFS_US, SLOT_US, BACKOFF_SLOTS, SENSING_US, QUEUE_FRAMES, QUEUE_US and CAPTURE_RATIO come from csma.py, on
// the compiler's command line.

enum { END, OFFER, FIRE };
enum { UNSENT = -1, SPOILT = -1, MT_WORDS = 624 };

#define LIST(type) struct { type *items; int64_t length, room; }
#define APPEND(list, ...) do {                                                      \
    if ((list).length == (list).room) {                                             \
      (list).room = 2 * (list).room + 16;                                           \
      (list).items = realloc((list).items, (list).room * sizeof *(list).items);     \
      if (!(list).items) abort();                                                   \
    }                                                                               \
    (list).items[(list).length++] = __VA_ARGS__;                                    \
  } while (0)

typedef struct { int64_t sender, airtime_us, at_us, number; } Frame;
typedef struct { int64_t at_us, kind, tie; Frame frame; } Event;  // `tie` is a frame's number, or a radio's place
typedef struct { int64_t end_us; double metres; } Signal;
typedef struct { int64_t receiver; double delay_s; } Hearer;
typedef struct { int64_t number, end_us, hearers; } Ended;  // `hearers` is a count, or UNSENT

typedef struct {
  Frame queue[QUEUE_FRAMES];  // a ring
  int64_t head, queued, slots, count_from_us, busy_until_us;
  LIST(Hearer) hearers;  // of the frame that it is sending
  int64_t undisturbed;
  LIST(Signal) signals;
  int64_t receiving_until_us;
  Hearer *reception;  // its entry among the hearers of the frame that it took last, if it has one
  double capture_m;
} Radio;

typedef struct {
  // csma_native.py reads these.
  LIST(Ended) ended;
  LIST(Hearer) heard;
  LIST(Event) events;  // a binary heap
  int64_t lost_to_airtime, dropped_unsent;
  // These belong to NumPy arrays.
  const int64_t *starts, *receivers;
  const double *metres, *loss;
  const uint8_t *running;
  double delay_s, jitter_s;
  uint32_t mt[MT_WORDS], mt_at;
  int64_t now_us, count;
  Radio radios[];
} Air;

// The Mersenne Twister, as Python's `random.random` uses it.
static uint32_t random_word(Air *air) {
  uint32_t *mt = air->mt, at = air->mt_at, y;
  if (at == MT_WORDS) {
    for (int i = 0; i < MT_WORDS; i++) {
      y = (mt[i] & 0x80000000u) | (mt[(i + 1) % MT_WORDS] & 0x7fffffffu);
      mt[i] = mt[(i + 397) % MT_WORDS] ^ (y >> 1) ^ (y & 1 ? 0x9908b0dfu : 0);
    }
    at = 0;
  }
  y = mt[at];
  air->mt_at = at + 1;
  y ^= y >> 11;
  y ^= (y << 7) & 0x9d2c5680u;
  y ^= (y << 15) & 0xefc60000u;
  return y ^ (y >> 18);
}

static double random_share(Air *air) {
  uint32_t high = random_word(air) >> 5, low = random_word(air) >> 6;
  return (high * 67108864.0 + low) / 9007199254740992.0;
}

static int64_t later(int64_t a, int64_t b) { return a > b ? a : b; }

static int before(const Event *a, const Event *b) {
  return a->at_us != b->at_us ? a->at_us < b->at_us : a->kind != b->kind ? a->kind < b->kind : a->tie < b->tie;
}

static void push(Air *air, Event event) {
  APPEND(air->events, event);
  Event *heap = air->events.items;
  int64_t at = air->events.length - 1;
  for (; at && before(&event, &heap[(at - 1) / 2]); at = (at - 1) / 2) heap[at] = heap[(at - 1) / 2];
  heap[at] = event;
}

static Event pop(Air *air) {
  Event *heap = air->events.items, first = heap[0], last = heap[--air->events.length];
  int64_t at = 0;
  for (int64_t child; (child = 2 * at + 1) < air->events.length; at = child) {
    if (child + 1 < air->events.length && before(&heap[child + 1], &heap[child])) child++;
    if (!before(&heap[child], &last)) break;
    heap[at] = heap[child];
  }
  heap[at] = last;
  return first;
}

static Frame dequeue(Radio *sender) {
  Frame frame = sender->queue[sender->head];
  sender->head = (sender->head + 1) % QUEUE_FRAMES;
  sender->queued--;
  return frame;
}

static void forget(Air *air, Frame frame) { APPEND(air->ended, (Ended){frame.number, 0, UNSENT}); }

static void expire(Air *air, Radio *sender, int64_t now_us) {
  while (sender->queued && sender->queue[sender->head].at_us < now_us - QUEUE_US) {
    forget(air, dequeue(sender));
    air->dropped_unsent++;
  }
}

static void back_off(Air *air, Radio *sender, int64_t now_us) {
  sender->slots = (int64_t)(random_share(air) * BACKOFF_SLOTS);
  sender->count_from_us = later(now_us, sender->busy_until_us) + DIFS_US;
  push(air, (Event){.at_us = sender->count_from_us + SLOT_US * sender->slots, FIRE, sender - air->radios});
}

static void enqueue(Air *air, Frame frame) {
  Radio *sender = &air->radios[frame.sender];
  if (!sender->queued) back_off(air, sender, frame.at_us);
  else if (sender->queued == QUEUE_FRAMES) expire(air, sender, frame.at_us);
  if (sender->queued < QUEUE_FRAMES) {
    sender->queue[(sender->head + sender->queued++) % QUEUE_FRAMES] = frame;
  } else {
    forget(air, frame);
    air->dropped_unsent++;
  }
}

static void spoil(Radio *radio) {
  if (radio->reception) radio->reception->receiver = SPOILT;
}

static void transmit(Air *air, Radio *sender, Frame frame, int64_t now_us) {
  int64_t end_us = now_us + frame.airtime_us, first = air->starts[frame.sender], last = air->starts[frame.sender + 1];
  if (sender->receiving_until_us > now_us) spoil(sender);
  sender->reception = NULL;
  sender->receiving_until_us = end_us;
  sender->busy_until_us = later(sender->busy_until_us, end_us);
  // Receivers will point into this list, so it gets all its room now.
  while (sender->hearers.length < last - first) APPEND(sender->hearers, (Hearer){SPOILT, 0});
  sender->hearers.length = sender->undisturbed = 0;

  for (int64_t link = first; link < last; link++) {
    Radio *radio = &air->radios[air->receivers[link]];
    double metres = air->metres[link], loss = air->loss[link], nearest_m = INFINITY;
    int64_t kept = 0;
    for (int64_t i = 0; i < radio->signals.length; i++) {
      Signal signal = radio->signals.items[i];
      if (signal.end_us <= now_us) continue;
      radio->signals.items[kept++] = signal;
      if (signal.metres < nearest_m) nearest_m = signal.metres;
    }
    radio->signals.length = kept;
    APPEND(radio->signals, (Signal){end_us, metres});
    int receiving = radio->receiving_until_us > now_us;
    if (receiving && metres < radio->capture_m) spoil(radio);
    if (loss < 0) continue;

    radio->busy_until_us = later(radio->busy_until_us, end_us);
    int64_t counted_us = now_us + SENSING_US - radio->count_from_us;
    if (radio->queued && counted_us <= SLOT_US * radio->slots) {
      if (counted_us > 0) radio->slots -= counted_us / SLOT_US;
      radio->count_from_us = radio->busy_until_us + DIFS_US;
    }

    double luck = random_share(air) - loss;
    sender->undisturbed += luck >= 0;
    if (receiving) continue;
    radio->receiving_until_us = end_us;
    radio->capture_m = CAPTURE_RATIO * metres;
    radio->reception = NULL;
    if (luck >= 0 && nearest_m >= radio->capture_m) {
      radio->reception = &sender->hearers.items[sender->hearers.length++];
      *radio->reception = (Hearer){air->receivers[link], air->delay_s + air->jitter_s * luck / (1 - loss)};
    }
  }
  push(air, (Event){end_us, END, frame.sender, frame});
}

static void fire(Air *air, Radio *sender, int64_t now_us) {
  expire(air, sender, now_us);
  while (sender->queued && !air->running[sender - air->radios]) forget(air, dequeue(sender));
  if (sender->queued) transmit(air, sender, dequeue(sender), now_us);
  if (sender->queued) back_off(air, sender, now_us);
}

static void finish(Air *air, Radio *sender, Frame frame, int64_t now_us) {
  int64_t hearers = 0;
  for (int64_t i = 0; i < sender->hearers.length; i++) {
    if (sender->hearers.items[i].receiver == SPOILT) continue;
    APPEND(air->heard, sender->hearers.items[i]);
    hearers++;
  }
  air->lost_to_airtime += sender->undisturbed - hearers;
  APPEND(air->ended, (Ended){frame.number, now_us, hearers});
}

// `mt` is Python's state: 624 words, and the position in them.
Air *air_new(int64_t radios, double delay_s, double jitter_s, const uint32_t *mt) {
  Air *air = calloc(1, sizeof(Air) + radios * sizeof(Radio));
  if (!air) abort();
  air->count = radios, air->delay_s = delay_s, air->jitter_s = jitter_s;
  memcpy(air->mt, mt, sizeof air->mt);
  air->mt_at = mt[MT_WORDS];
  return air;
}

void air_free(Air *air) {
  for (int64_t i = 0; i < air->count; i++) free(air->radios[i].hearers.items), free(air->radios[i].signals.items);
  free(air->ended.items), free(air->heard.items), free(air->events.items), free(air);
}

void air_tune(Air *air, const int64_t *starts, const int64_t *receivers, const double *metres, const double *loss,
              const uint8_t *running) {
  air->starts = starts, air->receivers = receivers, air->metres = metres, air->loss = loss, air->running = running;
}

// Takes the frames offered since the last call, and leaves what became of frames in `ended` and `heard`.
void air_advance(Air *air, const Frame *offers, int64_t count, int64_t until_us) {
  air->ended.length = air->heard.length = 0;
  for (int64_t i = 0; i < count; i++) {
    Frame frame = offers[i];
    frame.at_us = later(frame.at_us, air->now_us);
    push(air, (Event){frame.at_us, OFFER, frame.number, frame});
  }
  while (air->events.length && air->events.items[0].at_us < until_us) {
    Event event = pop(air);
    if (event.kind == OFFER) {
      enqueue(air, event.frame);
      continue;
    }
    Radio *sender = &air->radios[event.tie];
    int64_t fire_us = sender->count_from_us + SLOT_US * sender->slots;
    if (event.kind == END) finish(air, sender, event.frame, event.at_us);
    else if (fire_us > event.at_us) push(air, (Event){.at_us = fire_us, FIRE, event.tie});
    else fire(air, sender, event.at_us);
  }
  air->now_us = later(air->now_us, until_us);
}

/* A motif is a kind of part, such as a gate, with four small numbers that describe one. The numbers are
   relative to the faults, so a motif means the same in a group of any size. Its number is a hash. */

static inline uint16_t motif(uint32_t kind, uint32_t a, uint32_t b, uint32_t c, uint32_t d) {
    uint32_t sum = kind * 0x9e3779b1u + a * 0x85ebca6bu + b * 0xc2b2ae35u + c * 0x27d4eb2fu + d * 0x165667b1u;
    return (sum ^ sum >> 15) * 0x2c1b3c6du / (UINT32_MAX / MOTIFS + 1);
}

static inline int clamped(int number, int least, int most) {
    return number < least ? least : number > most ? most : number;
}

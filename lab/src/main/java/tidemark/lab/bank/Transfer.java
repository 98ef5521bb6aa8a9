package tidemark.lab.bank;

/**
 * One transaction of the bank: two postings, two account updates and, mostly, a hold.
 *
 * @param number counts from 1
 * @param hold the amount held on the payee's account; zero for no hold
 */
record Transfer(int number, int payer, int payee, long amount, long hold) {
  int rows() {
    return hold > 0 ? 5 : 4;
  }
}

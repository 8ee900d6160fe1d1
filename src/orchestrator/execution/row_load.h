#ifndef MOESERVE_ORCHESTRATOR_EXECUTION_ROW_LOAD_H_
#define MOESERVE_ORCHESTRATOR_EXECUTION_ROW_LOAD_H_

namespace moeserve {

// The size of a set of rows at one layer. Sums of whole rows are exact.
struct RowLoad {
  // Returns the load of positions [begin, end) of one sequence.
  static RowLoad FromRange(int begin, int end) {
    const double row_count = end - begin;
    return {row_count, row_count * (begin + end + 1) / 2};
  }

  RowLoad& operator+=(RowLoad other) { return *this = *this + other; }
  RowLoad& operator-=(RowLoad other) { return *this += other * -1; }
  friend RowLoad operator+(RowLoad left, RowLoad right) {
    return {left.row_count + right.row_count,
            left.position_count + right.position_count};
  }
  friend RowLoad operator*(RowLoad load, double factor) {
    return {load.row_count * factor, load.position_count * factor};
  }

  bool empty() const { return row_count == 0; }

  double row_count = 0;
  double position_count = 0;  // KV positions that the rows attend to, summed.
};

}  // namespace moeserve

#endif  // MOESERVE_ORCHESTRATOR_EXECUTION_ROW_LOAD_H_

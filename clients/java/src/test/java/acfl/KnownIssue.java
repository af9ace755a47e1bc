package acfl;

import static org.junit.Assert.fail;

import org.junit.AssumptionViolatedException;

/** The marker of a test that shows a known issue of README.md. */
final class KnownIssue {
  private KnownIssue() {}

  /** Skips the test if assertion fails, and fails the test if assertion holds. */
  static void expectFailure(Runnable assertion) {
    try {
      assertion.run();
    } catch (AssertionError failure) {
      throw new AssumptionViolatedException("expected failure: " + failure.getMessage());
    }
    fail("the assertion holds; remove expectFailure, and the known issue in README.md");
  }
}

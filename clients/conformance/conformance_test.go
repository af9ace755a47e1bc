package conformance

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/acfl/acfl/internal/testutil/ctest"
	"github.com/acfl/acfl/internal/testutil/javatest"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/tools/localcluster/clustertest"
)

const (
	// scripts/install-python-environment creates pythonExecutable.
	pythonExecutable      = "../../.tools/python/bin/python"
	pythonSourceDirectory = "../python/src"

	upload = "upload 0.25 1"
	resume = "resume"
)

type scenario func(*testing.T, *device)

// suites lists the scenarios by the cluster that they share.
var suites = map[string]struct {
	nodeCount, rowCount int
	// isSequential is set if a scenario would disturb the others.
	isSequential bool
	scenarios    map[string]scenario
}{
	"small_model": {nodeCount: 1, rowCount: 16, scenarios: map[string]scenario{
		"delta":                 checkDelta,
		"named_task":            checkNamedTask,
		"locale":                checkLocale,
		"late_evaluation":       checkEvaluationAfterUpload,
		"unknown_outcome":       checkUnknownOutcome,
		"transient_refusals":    checkTransientRefusals,
		"proxy_replies":         checkProxyReplies,
		"retry_after":           checkRetryAfter,
		"retry_timeout":         checkRetryTimeout,
		"final_refusals":        checkFinalRefusals,
		"preserving_refusals":   checkPreservingRefusals,
		"tcp_balancer":          checkTCPBalancer,
		"failover":              checkFailover,
		"slow_handshake":        checkSlowHandshake,
		"crash":                 checkCrash,
		"reinstallation":        checkReinstallation,
		"damaged_state":         checkDamagedState,
		"malformed_task":        checkMalformedTask,
		"older_model":           checkOlderModel,
		"no_held_out_data":      checkRoundWithoutHeldOutData,
		"token_protection":      checkTokenProtection,
		"untrusted_certificate": checkUntrustedCertificate,
	}},
	"large_model": {nodeCount: 1, rowCount: 8192, scenarios: map[string]scenario{
		"slow_link":            checkSlowLink,
		"interrupted_download": checkInterruptedDownload,
	}},
	"packed_model": {nodeCount: 1, rowCount: 4096, isSequential: true, scenarios: map[string]scenario{
		"differences": checkPackedDifferences,
	}},
	// No scenario uploads to this cluster, so its models never change.
	"constant_model": {nodeCount: 1, rowCount: 1024, scenarios: map[string]scenario{
		"malformed_model":      checkMalformedModel,
		"failed_evaluation":    checkFailedEvaluation,
		"compressed_reference": checkCompressedReference,
		"malformed_reference":  checkMalformedReference,
		"model_urls":           checkModelURLs,
		"device_rule":          checkDeviceRule,
		"personal_model":       checkPersonalModel,
		"deferred_withdrawal":  checkWithdrawalInDeferral,
		"offline_round":        checkOfflineRound,
		"held_out_data_only":   checkDeviceRuleWithoutTrainingData,
		"diverged_model":       checkDivergedModel,
		"local_statistics":     checkRoundWithLocalStatistics,
	}},
	"foreign_task": {nodeCount: 1, rowCount: 16, isSequential: true, scenarios: map[string]scenario{
		"foreign_body":  checkForeignBody,
		"replaced_task": checkTaskReplacedDuringDownload,
	}},
	"own_task": {nodeCount: 1, rowCount: 16, isSequential: true, scenarios: map[string]scenario{
		"shared_state":     checkStateSharedByTwoTasks,
		"replaced_shape":   checkTaskReplacedByAnotherShape,
		"device_rule":      checkDeviceRuleOnNode,
		"corrected_config": checkCorrectedConfig,
		"offline_failure":  checkLearnerFailureWhileOffline,
	}},
	"pacing": {nodeCount: 1, rowCount: 16, isSequential: true, scenarios: map[string]scenario{
		"invitation":    checkInvitation,
		"daily_refresh": checkDailyRefresh,
		"early_refresh": checkEarlyRefresh,
		"late_deferral": checkLateDeferral,
		"quota":         checkQuota,
		"quota_refresh": checkRefreshUnderQuota,
		"capacity":      checkCapacity,
		"eligibility":   checkEligibility,
		"replaced_task": checkTaskReplacedInDeferral,
	}},
	"sampling": {nodeCount: 1, rowCount: 16, isSequential: true, scenarios: map[string]scenario{
		"metrics":          checkMetrics,
		"failure_reports":  checkFailureReports,
		"local_baseline":   checkLocalBaseline,
		"no_training_data": checkRoundWithoutTrainingData,
		"pending_upload":   checkSignatureOnlyWithUpload,
		"refused_upload":   checkRefusedPendingUpload,
	}},
	"resumable": {nodeCount: 1, rowCount: 4096, scenarios: map[string]scenario{
		"interrupted":        checkResumedUpload,
		"restart":            checkResumptionAfterRestart,
		"slow_progress":      checkProgressRestartsTimeout,
		"refused_resumption": checkRefusedResumption,
	}},
	"privacy":     {nodeCount: 1, rowCount: 16, scenarios: map[string]scenario{"private_task": checkPrivateTask}},
	"open_trial":  {nodeCount: 1, rowCount: 16, isSequential: true, scenarios: map[string]scenario{"evaluation": checkEvaluation}},
	"two_tasks":   {nodeCount: 1, rowCount: 16, isSequential: true, scenarios: map[string]scenario{"new_base_model": checkNewBaseModel}},
	"three_nodes": {nodeCount: 3, rowCount: 16, isSequential: true, scenarios: map[string]scenario{"leader_loss": checkLeaderLoss}},
}

// buildDrivers returns the command of each language. It is nil if that language's tools are not installed.
func buildDrivers(t *testing.T) map[string][]string {
	goDriver := filepath.Join(t.TempDir(), "driver")
	if output, err := exec.Command("go", "build", "-buildvcs=false", "-o", goDriver, "./driver").CombinedOutput(); err != nil {
		t.Fatalf("go build: %v\n%s", err, output)
	}
	// The test cache notices a change only in the directories that this process lists.
	require.Value(os.ReadDir("driver"))
	require.Value(os.ReadDir(filepath.Join(pythonSourceDirectory, "acfl")))
	commands := map[string][]string{"go": {goDriver}, "python": nil, "java": nil, "c": nil}
	if _, err := exec.LookPath(pythonExecutable); err == nil {
		commands["python"] = []string{pythonExecutable, "driver/driver.py"}
	}
	if _, err := exec.LookPath("javac"); err == nil {
		commands["java"] = buildJavaDriver(t)
	}
	if _, err := exec.LookPath("gcc"); err == nil {
		commands["c"] = []string{ctest.BuildProgram(t, ctest.BuildLibrary(t, "../.."), "driver/c/driver.c")}
	}
	return commands
}

func buildJavaDriver(t *testing.T) []string {
	return append(javatest.BuildCommand(t, "../..", "driver/*.java", ""), "Driver")
}

func TestClients(t *testing.T) {
	executable, commands := clustertest.BuildExecutable(t), buildDrivers(t)
	for suiteName, suite := range suites {
		t.Run(suiteName, func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t, executable, suite.nodeCount, suite.rowCount)
			for scenarioName, runScenario := range suite.scenarios {
				for language, command := range commands {
					t.Run(scenarioName+"/"+language, func(t *testing.T) {
						if command == nil {
							t.Skipf("%s is not installed", language)
						}
						if !suite.isSequential {
							t.Parallel()
						}
						runScenario(t, newDevice(t, cluster, command))
					})
				}
			}
		})
	}
}

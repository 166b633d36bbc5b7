//go:build aws

package aws

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os/exec"
	"strings"
	"sync"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/ec2"
	"github.com/aws/aws-sdk-go-v2/service/ec2/types"

	"evac/internal/cluster/catalog/hostpool"
	"evac/internal/control/poolcontrol/provider"
	"evac/internal/control/poolcontrol/provider/providertest"
	"evac/internal/testing/motoserver"
)

const (
	errorFormat = `<Response><Errors><Error><Code>%s</Code><Message>injected</Message></Error></Errors><RequestID>1</RequestID></Response>`
	// noCapacityResponse is a successful call without instances.
	noCapacityResponse = `<CreateFleetResponse><fleetId>fleet-1</fleetId><errorSet><item><errorCode>InsufficientInstanceCapacity</errorCode><errorMessage>injected</errorMessage>
<launchTemplateAndOverrides><overrides><instanceType>i3.large</instanceType></overrides></launchTemplateAndOverrides></item></errorSet></CreateFleetResponse>`
)

// faultProxy adds to moto what CreateFleet has on EC2: client tokens, and failures.
type faultProxy struct {
	moto http.Handler

	mu sync.Mutex
	// requests and responses are keyed by client token.
	requests, responses          map[string][]byte
	isSpotEmpty, isLosingAnswers bool
	// errorCode, unless it is empty, refuses the call with errorStatus.
	errorCode   string
	errorStatus int
}

func (p *faultProxy) updateFaults(update func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	update()
}

func (p *faultProxy) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	body, _ := io.ReadAll(request.Body)
	form, _ := url.ParseQuery(string(body))
	if request.Body = io.NopCloser(bytes.NewReader(body)); form.Get("Action") != "CreateFleet" {
		p.moto.ServeHTTP(w, request)
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	token := form.Get("ClientToken")
	switch earlier, isRepeated := p.requests[token]; {
	case p.errorCode != "":
		http.Error(w, fmt.Sprintf(errorFormat, p.errorCode), p.errorStatus)
		return
	case isRepeated && !bytes.Equal(earlier, body):
		http.Error(w, fmt.Sprintf(errorFormat, "IdempotentParameterMismatch"), http.StatusBadRequest)
		return
	case isRepeated:
	case p.isSpotEmpty && form.Get("TargetCapacitySpecification.DefaultTargetCapacityType") == "spot":
		p.requests[token], p.responses[token] = body, []byte(noCapacityResponse)
	default:
		recorder := httptest.NewRecorder()
		p.moto.ServeHTTP(recorder, request)
		p.requests[token], p.responses[token] = body, recorder.Body.Bytes()
	}
	if p.isLosingAnswers {
		panic(http.ErrAbortHandler)
	}
	_, _ = w.Write(p.responses[token])
}

func newTestOptions() map[string]string {
	return map[string]string{"region": "us-east-1", "launch_template": "lt-1", "version": "1", "subnets.a": "subnet-1", "link": "25Gbit"}
}

// newTestProvider has static credentials, and reaches only endpoint.
func newTestProvider(t *testing.T, endpoint string) *Provider {
	t.Setenv("AWS_EC2_METADATA_DISABLED", "true")
	variables := map[string]string{"AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "test", "AWS_ENDPOINT_URL": endpoint}
	cloud, err := NewFromEnvironment(func(name string) string { return variables[name] })
	if err != nil {
		t.Fatal(err)
	}
	return cloud
}

func startSubject(t *testing.T, template types.RequestLaunchTemplateData) (providertest.Subject, *faultProxy) {
	endpoint, _ := motoserver.Start(t)
	target, _ := url.Parse(endpoint)
	proxy := &faultProxy{moto: httputil.NewSingleHostReverseProxy(target), requests: map[string][]byte{}, responses: map[string][]byte{}}
	server := httptest.NewServer(proxy)
	t.Cleanup(server.Close)
	cloud := newTestProvider(t, server.URL)
	pool := provider.Pool{Options: newTestOptions(), InstanceTypes: []string{"i3.large"}, Tags: map[string]string{provider.TagCluster: "cluster-1", provider.TagPool: "main"}}
	client, _, _ := cloud.openClient(pool)
	subnets, err := client.DescribeSubnets(t.Context(), &ec2.DescribeSubnetsInput{})
	if err != nil {
		t.Fatal(err)
	}
	template.ImageId = new("ami-12c6146b")
	created, err := client.CreateLaunchTemplate(t.Context(), &ec2.CreateLaunchTemplateInput{LaunchTemplateName: new("hosts"), LaunchTemplateData: &template})
	if err != nil {
		t.Fatal(err)
	}
	pool.Options["subnets.a"], pool.Options["launch_template"] = *subnets.Subnets[0].SubnetId, *created.LaunchTemplate.LaunchTemplateId
	return providertest.Subject{
		Provider: cloud, Pool: pool,
		SetSpotEmpty:  func(isEmpty bool) { proxy.updateFaults(func() { proxy.isSpotEmpty = isEmpty }) },
		LoseResponses: func(isLosing bool) { proxy.updateFaults(func() { proxy.isLosingAnswers = isLosing }) },
	}, proxy
}

func newTestRequest() provider.LaunchRequest {
	return provider.LaunchRequest{
		Token: "token-1", Count: 2, Offerings: []hostpool.Offering{{InstanceType: "i3.large", Zone: "a", Lifecycle: hostpool.Spot}}, JoinToken: "evac-join-2.a_b", Seeds: []string{"192.0.2.1:7400"},
	}
}

func TestMotoProviderConforms(t *testing.T) {
	subject, _ := startSubject(t, types.RequestLaunchTemplateData{})
	providertest.CheckConformance(t, subject)
}

func TestMotoRefusalOfRepetitionHidesNoInstance(t *testing.T) {
	subject, proxy := startSubject(t, types.RequestLaunchTemplateData{})
	if _, err := subject.LaunchInstances(t.Context(), subject.Pool, newTestRequest()); err != nil {
		t.Fatal(err)
	}
	for _, test := range []struct {
		code   string
		status int
		// expected is empty for an unknown outcome.
		expected hostpool.FailureKind
	}{
		{"RequestLimitExceeded", 503, ""}, {"InternalError", 500, ""}, {"AuthFailure", 401, ""}, {"IdempotentParameterMismatch", 400, ""},
		{"MaxFleetCountExceeded", 400, hostpool.FailureQuota}, {"UnauthorizedOperation", 403, hostpool.FailureInvalid}, {"InsufficientInstanceCapacity", 500, hostpool.FailureNoCapacity},
	} {
		proxy.updateFaults(func() { proxy.errorCode, proxy.errorStatus = test.code, test.status })
		result, err := subject.LaunchInstances(t.Context(), subject.Pool, newTestRequest())
		if (err != nil) != (test.expected == "") || err == nil && (len(result.Instances) != 2 || result.Failures[0].Kind != test.expected) {
			t.Errorf("%s gives %+v and the error %v, expected the kind %q", test.code, result, err, test.expected)
		}
	}
}

func TestMotoTemplateWithCredentialsIsRefused(t *testing.T) {
	subject, _ := startSubject(t, types.RequestLaunchTemplateData{IamInstanceProfile: &types.LaunchTemplateIamInstanceProfileSpecificationRequest{Name: new("admin")}})
	if _, err := subject.ListOfferings(t.Context(), subject.Pool); err == nil || !strings.Contains(err.Error(), "instance profile") {
		t.Errorf("the error is %v, expected one about the instance profile", err)
	}
	result, err := subject.LaunchInstances(t.Context(), subject.Pool, newTestRequest())
	if err != nil || len(result.Instances) > 0 || len(result.Failures) != 1 || !strings.Contains(result.Failures[0].Message, "instance profile") {
		t.Errorf("the launch returned %+v and the error %v, expected only a failure about the instance profile", result, err)
	}
}

func TestInvalidSettingsAreRefusedWithTheirCause(t *testing.T) {
	for expected, change := range map[string]map[string]string{
		"not the number": {"version": "$Latest"}, "unknown": {"subnet": "subnet-1"}, "required": {"region": ""}, "the zone": {"subnets.$(id)": "subnet-1"},
	} {
		texts := newTestOptions()
		maps.Copy(texts, change)
		if _, err := parseOptions(texts); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%v gives the error %v, expected one with %q", change, err, expected)
		}
	}
	if _, err := NewFromEnvironment(func(string) string { return "" }); err == nil {
		t.Error("a provider without credentials was created")
	}
}

func TestUserDataIsValidScriptWithPlainValues(t *testing.T) {
	request := newTestRequest()
	script, err := formatUserData(options{linkBytesPerSecond: 1000}, request)
	check := exec.CommandContext(t.Context(), "bash", "-n")
	check.Stdin = strings.NewReader(script)
	if output, checkErr := check.CombinedOutput(); err != nil || checkErr != nil || !strings.Contains(script, "EVAC_JOIN=192.0.2.1:7400\n") || strings.Contains(script, "%!") {
		t.Errorf("the script has the errors %v and %s:\n%s", err, output, script)
	}
	request.Seeds = []string{"$(id)"}
	if _, err := formatUserData(options{}, request); err == nil {
		t.Error("a seed with a command was accepted")
	}
}

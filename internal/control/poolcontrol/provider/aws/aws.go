//go:build aws

// Package aws is the provider for EC2. It has run only against an emulator.
//
// It needs the build tag aws, because the SDK takes longer to compile than all of evac, and only controllers use it.
//
// It launches with one CreateFleet call per zone, and replaces the user data of the launch template. It reads credentials
// only from the instance role or the two variables of an access key. make aws-test runs it against moto.
package aws

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"slices"

	sdk "github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/credentials/ec2rolecreds"
	"github.com/aws/aws-sdk-go-v2/service/ec2"
	"github.com/aws/aws-sdk-go-v2/service/ec2/types"
	"github.com/aws/smithy-go"

	"evac/internal/cluster/catalog/hostpool"
	"evac/internal/control/poolcontrol/provider"
)

// These tags keep an instance's offering, whatever the pool's subnets are later.
const tagZone, tagLifecycle = "evac-zone", "evac-lifecycle"

// Provider implements provider.Provider.
type Provider struct {
	credentials sdk.CredentialsProvider
	// endpoint is nil for that of the region.
	endpoint *string
}

// NewFromEnvironment asks the metadata service for credentials only if EVAC_AWS_INSTANCE_ROLE is true.
func NewFromEnvironment(getVariable func(string) string) (*Provider, error) {
	p := &Provider{}
	if endpoint := getVariable("AWS_ENDPOINT_URL"); endpoint != "" {
		p.endpoint = &endpoint
	}
	switch key, secret := getVariable("AWS_ACCESS_KEY_ID"), getVariable("AWS_SECRET_ACCESS_KEY"); {
	case key != "" && secret != "":
		p.credentials = credentials.NewStaticCredentialsProvider(key, secret, getVariable("AWS_SESSION_TOKEN"))
	case getVariable("EVAC_AWS_INSTANCE_ROLE") == "true":
		p.credentials = sdk.NewCredentialsCache(ec2rolecreds.New())
	default:
		return nil, errors.New("the controller has no AWS credentials; set EVAC_AWS_INSTANCE_ROLE=true, or AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
	}
	return p, nil
}

// openClient returns a client without retries, because the controller repeats a call with the same token.
func (p *Provider) openClient(pool provider.Pool) (*ec2.Client, options, error) {
	parsed, err := parseOptions(pool.Options)
	if err == nil && (pool.Tags[provider.TagCluster] == "" || pool.Tags[provider.TagPool] == "") {
		err = fmt.Errorf("the tags %s and %s are required", provider.TagCluster, provider.TagPool)
	}
	return ec2.New(ec2.Options{Region: parsed.region, Credentials: p.credentials, BaseEndpoint: p.endpoint, Retryer: sdk.NopRetryer{}}), parsed, err
}

var errInstanceProfile = errors.New("an instance profile, and the hosts of a pool must have no credentials")

// validateTemplate refuses a template that would give hosts, and whoever escapes from a guest, credentials of the cloud.
func validateTemplate(ctx context.Context, client *ec2.Client, parsed options) error {
	output, err := client.DescribeLaunchTemplateVersions(ctx, &ec2.DescribeLaunchTemplateVersionsInput{LaunchTemplateId: &parsed.launchTemplate, Versions: []string{parsed.version}})
	switch {
	case err != nil:
		return err
	case len(output.LaunchTemplateVersions) != 1 || output.LaunchTemplateVersions[0].LaunchTemplateData == nil:
		return fmt.Errorf("launch template %s has no version %s", parsed.launchTemplate, parsed.version)
	case output.LaunchTemplateVersions[0].LaunchTemplateData.IamInstanceProfile != nil:
		return fmt.Errorf("launch template %s has %w", parsed.launchTemplate, errInstanceProfile)
	}
	return nil
}

// ListOfferings implements provider.Provider. A type that a zone lacks fails at its launch, as if it had no capacity.
func (p *Provider) ListOfferings(ctx context.Context, pool provider.Pool) (offerings []provider.Offering, err error) {
	client, parsed, err := p.openClient(pool)
	if err == nil {
		err = validateTemplate(ctx, client, parsed)
	}
	if err != nil {
		return nil, err
	}
	input := &ec2.DescribeInstanceTypesInput{}
	for _, name := range pool.InstanceTypes {
		input.InstanceTypes = append(input.InstanceTypes, types.InstanceType(name))
	}
	output, err := client.DescribeInstanceTypes(ctx, input)
	if err != nil {
		return nil, err
	}
	for _, info := range output.InstanceTypes {
		diskBytes := parsed.diskBytes
		if diskBytes == 0 && info.InstanceStorageInfo != nil {
			diskBytes = sdk.ToInt64(info.InstanceStorageInfo.TotalSizeInGB) * 1e9
		}
		if diskBytes <= 0 || info.MemoryInfo == nil {
			return nil, fmt.Errorf("instance type %s has no local disk; give the size of its volume as the option disk", info.InstanceType)
		}
		for _, zone := range slices.Sorted(maps.Keys(parsed.subnets)) {
			for _, lifecycle := range []hostpool.Lifecycle{hostpool.Spot, hostpool.OnDemand} {
				offerings = append(offerings, provider.Offering{
					Offering:    hostpool.Offering{InstanceType: string(info.InstanceType), Zone: zone, Lifecycle: lifecycle},
					MemoryBytes: sdk.ToInt64(info.MemoryInfo.SizeInMiB) << 20 * usableMemoryPercent / 100, DiskBytes: diskBytes * usableDiskPercent / 100,
				})
			}
		}
	}
	return offerings, nil
}

// failureKinds holds the error codes of EC2 that are no FailureInvalid.
var failureKinds = map[string]hostpool.FailureKind{
	"InsufficientInstanceCapacity": hostpool.FailureNoCapacity, "UnfulfillableCapacity": hostpool.FailureNoCapacity, "SpotMaxPriceTooLow": hostpool.FailureNoCapacity,
	"Unsupported": hostpool.FailureNoCapacity, "InsufficientFreeAddressesInSubnet": hostpool.FailureNoCapacity,
	"MaxSpotInstanceCountExceeded": hostpool.FailureQuota, "VcpuLimitExceeded": hostpool.FailureQuota, "MaxFleetCountExceeded": hostpool.FailureQuota,
	"RequestLimitExceeded": hostpool.FailureThrottled,
}

func newFailure(code, message string) hostpool.Failure {
	kind, isKnown := failureKinds[code]
	if !isKnown {
		kind = hostpool.FailureInvalid
	}
	return hostpool.Failure{Kind: kind, Message: code + ": " + message}
}

// isFinalRefusal reports whether a repetition of the call would fail in the same way. Throttling, expired credentials and
// changed parameters say nothing about an earlier attempt with the same token.
func isFinalRefusal(err error) bool {
	apiErr, isAPIError := errors.AsType[smithy.APIError](err)
	var response interface{ HTTPStatusCode() int }
	if !isAPIError || !errors.As(err, &response) || slices.Contains([]string{"RequestLimitExceeded", "RequestExpired", "IdempotentParameterMismatch"}, apiErr.ErrorCode()) {
		return false
	}
	_, isShortage := failureKinds[apiErr.ErrorCode()]
	return isShortage || response.HTTPStatusCode() == 400 || response.HTTPStatusCode() == 403
}

func buildFleetInput(pool provider.Pool, parsed options, request provider.LaunchRequest) (*ec2.CreateFleetInput, error) {
	if len(request.Offerings) == 0 || parsed.subnets[request.Offerings[0].Zone] == "" {
		return nil, errors.New("the request has no offering in a zone of the option subnets")
	}
	userData, err := formatUserData(parsed, request)
	first, tags := request.Offerings[0], maps.Clone(pool.Tags)
	tags[provider.TagLaunch], tags[tagZone], tags[tagLifecycle] = request.Token, first.Zone, string(first.Lifecycle)
	tagging := types.TagSpecification{ResourceType: types.ResourceTypeInstance}
	for _, key := range slices.Sorted(maps.Keys(tags)) {
		tagging.Tags = append(tagging.Tags, types.Tag{Key: &key, Value: new(tags[key])})
	}
	template := types.FleetLaunchTemplateConfigRequest{LaunchTemplateSpecification: &types.FleetLaunchTemplateSpecificationRequest{
		LaunchTemplateId: &parsed.launchTemplate, Version: &parsed.version, LaunchTemplateSpecificationUserData: new(base64.StdEncoding.EncodeToString([]byte(userData))),
	}}
	for index, offering := range request.Offerings {
		template.Overrides = append(template.Overrides, types.FleetLaunchTemplateOverridesRequest{
			InstanceType: types.InstanceType(offering.InstanceType), SubnetId: new(parsed.subnets[first.Zone]), Priority: new(float64(index)),
		})
	}
	count := new(int32(request.Count))
	input := &ec2.CreateFleetInput{
		Type: types.FleetTypeInstant, ClientToken: &request.Token, LaunchTemplateConfigs: []types.FleetLaunchTemplateConfigRequest{template},
		TagSpecifications:           []types.TagSpecification{tagging},
		TargetCapacitySpecification: &types.TargetCapacitySpecificationRequest{TotalTargetCapacity: count, DefaultTargetCapacityType: types.DefaultTargetCapacityType(first.Lifecycle)},
	}
	if first.Lifecycle == hostpool.Spot {
		input.SpotOptions = &types.SpotOptionsRequest{AllocationStrategy: types.SpotAllocationStrategyPriceCapacityOptimized}
		input.TargetCapacitySpecification.SpotTargetCapacity = count
	} else {
		input.OnDemandOptions = &types.OnDemandOptionsRequest{AllocationStrategy: types.FleetOnDemandAllocationStrategyPrioritized}
		input.TargetCapacitySpecification.OnDemandTargetCapacity = count
	}
	return input, err
}

// LaunchInstances implements provider.Provider with one instant fleet. It never deletes the fleet, which would terminate its instances.
func (p *Provider) LaunchInstances(ctx context.Context, pool provider.Pool, request provider.LaunchRequest) (result provider.LaunchResult, err error) {
	client, parsed, err := p.openClient(pool)
	var input *ec2.CreateFleetInput
	if err == nil {
		input, err = buildFleetInput(pool, parsed, request)
	}
	if err != nil {
		return provider.LaunchResult{Failures: []hostpool.Failure{{Kind: hostpool.FailureInvalid, Message: err.Error()}}}, nil
	}
	var output *ec2.CreateFleetOutput
	if err = validateTemplate(ctx, client, parsed); errors.Is(err, errInstanceProfile) {
		return provider.LaunchResult{Failures: []hostpool.Failure{{Kind: hostpool.FailureInvalid, Message: err.Error()}}}, nil
	} else if err == nil {
		output, err = client.CreateFleet(ctx, input)
	}
	if apiErr, _ := errors.AsType[smithy.APIError](err); isFinalRefusal(err) {
		// An earlier attempt may have launched before the cause of the refusal arose.
		result.Failures = []hostpool.Failure{newFailure(apiErr.ErrorCode(), apiErr.ErrorMessage())}
		result.Instances, err = describeInstances(ctx, client, pool, newFilter("tag:"+provider.TagLaunch, request.Token))
		return result, err
	} else if apiErr != nil && failureKinds[apiErr.ErrorCode()] == hostpool.FailureThrottled {
		return result, fmt.Errorf("%w: %w", provider.ErrThrottled, err)
	} else if err != nil {
		return result, err
	}
	offering := request.Offerings[0]
	for _, group := range output.Instances {
		offering.InstanceType = string(group.InstanceType)
		for _, id := range group.InstanceIds {
			result.Instances = append(result.Instances, provider.Instance{ID: id, Launch: request.Token, Offering: offering})
		}
	}
	for _, fleetErr := range output.Errors {
		failure := newFailure(sdk.ToString(fleetErr.ErrorCode), sdk.ToString(fleetErr.ErrorMessage))
		if subject := fleetErr.LaunchTemplateAndOverrides; subject != nil && subject.Overrides != nil && subject.Overrides.InstanceType != "" {
			failure.Offering, failure.Offering.InstanceType = offering, string(subject.Overrides.InstanceType)
		}
		result.Failures = append(result.Failures, failure)
	}
	return result, nil
}

func newFilter(name, value string) types.Filter {
	return types.Filter{Name: &name, Values: []string{value}}
}

// describeInstances returns the instances of pool that match filters.
func describeInstances(ctx context.Context, client *ec2.Client, pool provider.Pool, filters ...types.Filter) (instances []provider.Instance, err error) {
	for _, key := range slices.Sorted(maps.Keys(pool.Tags)) {
		filters = append(filters, newFilter("tag:"+key, pool.Tags[key]))
	}
	for pages := ec2.NewDescribeInstancesPaginator(client, &ec2.DescribeInstancesInput{Filters: filters, MaxResults: new(int32(1000))}); pages.HasMorePages(); {
		page, err := pages.NextPage(ctx)
		if err != nil {
			return nil, err
		}
		for _, reservation := range page.Reservations {
			for _, described := range reservation.Instances {
				instances = append(instances, convertInstance(described))
			}
		}
	}
	return instances, nil
}

// convertInstance takes a stopped instance for a running one, because its volumes may hold data.
func convertInstance(described types.Instance) provider.Instance {
	instance := provider.Instance{ID: sdk.ToString(described.InstanceId), Offering: hostpool.Offering{InstanceType: string(described.InstanceType), Zone: "unknown", Lifecycle: hostpool.OnDemand}}
	instance.Address, _ = netip.ParseAddr(sdk.ToString(described.PrivateIpAddress)) // It is absent at first and at the end.
	instance.IsTerminated = described.State != nil && (described.State.Name == types.InstanceStateNameTerminated || described.State.Name == types.InstanceStateNameShuttingDown)
	for _, tag := range described.Tags {
		switch key, value := sdk.ToString(tag.Key), sdk.ToString(tag.Value); {
		case key == provider.TagLaunch:
			instance.Launch = value
		case key == tagZone && value != "":
			instance.Zone = value
		case key == tagLifecycle && value == string(hostpool.Spot):
			instance.Lifecycle = hostpool.Spot
		}
	}
	return instance
}

// ListInstances implements provider.Provider.
func (p *Provider) ListInstances(ctx context.Context, pool provider.Pool) ([]provider.Instance, error) {
	client, _, err := p.openClient(pool)
	if err != nil {
		return nil, err
	}
	return describeInstances(ctx, client, pool)
}

// TerminateInstance implements provider.Provider. It ignores an instance that is not listed with the pool's tags.
func (p *Provider) TerminateInstance(ctx context.Context, pool provider.Pool, id string) error {
	client, _, err := p.openClient(pool)
	if err != nil {
		return err
	}
	instances, err := describeInstances(ctx, client, pool, newFilter("instance-id", id))
	if slices.ContainsFunc(instances, func(instance provider.Instance) bool { return instance.ID == id && !instance.IsTerminated }) {
		_, err = client.TerminateInstances(ctx, &ec2.TerminateInstancesInput{InstanceIds: []string{id}})
	}
	return err
}

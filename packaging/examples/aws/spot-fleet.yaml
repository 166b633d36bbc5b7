AWSTemplateFormatVersion: "2010-09-09"
Description: >-
  Spot hosts for an evac cluster whose gateways already run. UNTESTED ON A REAL CLOUD: review it before use.

Parameters:
  ImageId:
    Type: AWS::EC2::Image::Id
    Description: Debian with the evac package and the AWS CLI, without swap, and with an empty /var/lib/evac
  Subnets:
    Type: List<AWS::EC2::Subnet::Id>
    Description: One in each of three zones, with a route to the SSM service
  SecurityGroup:
    Type: AWS::EC2::SecurityGroup::Id
    Description: Admits the ports of docs/deployment.md from the nodes
  Gateways:
    Type: String
    Description: For example 192.0.2.2:7400,192.0.2.3:7400
  TokenParameter:
    Type: String
    Default: /evac/join-token
    Description: The SSM parameter that rotate-join-token writes
  HostCount:
    Type: Number
    Default: 6

Resources:
  HostRole:
    Type: AWS::IAM::Role
    Properties:
      AssumeRolePolicyDocument:
        Version: "2012-10-17"
        Statement:
          - {Effect: Allow, Principal: {Service: ec2.amazonaws.com}, Action: "sts:AssumeRole"}
      Policies:
        - PolicyName: read-join-token
          PolicyDocument:
            Version: "2012-10-17"
            Statement:
              - Effect: Allow
                Action: "ssm:GetParameter"
                Resource: !Sub "arn:${AWS::Partition}:ssm:${AWS::Region}:${AWS::AccountId}:parameter${TokenParameter}"

  HostProfile:
    Type: AWS::IAM::InstanceProfile
    Properties:
      Roles: [!Ref HostRole]

  HostTemplate:
    Type: AWS::EC2::LaunchTemplate
    Properties:
      LaunchTemplateData:
        ImageId: !Ref ImageId
        IamInstanceProfile: {Arn: !GetAtt HostProfile.Arn}
        SecurityGroupIds: [!Ref SecurityGroup]
        MetadataOptions: {HttpTokens: required, HttpPutResponseHopLimit: 1}
        BlockDeviceMappings:
          - DeviceName: /dev/xvda
            Ebs: {VolumeType: gp3, VolumeSize: 1100, Throughput: 1000, Iops: 16000, Encrypted: true, DeleteOnTermination: true}
        # The user data holds no secret, because cloud-init stores a copy on the volume.
        UserData:
          Fn::Base64: !Sub |
            #!/bin/bash
            set -euo pipefail
            cat >/etc/evac/agent.yaml <<EOF
            name: $(cloud-init query v1.instance_id)
            listen: $(cloud-init query ds.meta_data.local_ipv4):7400
            zone: $(cloud-init query v1.availability_zone)
            memory: 220GiB
            disk: 1000GiB
            link: 12Gbit
            lifecycle: spot
            notice_source: aws
            join: [${Gateways}]
            token_file: /run/evac-token/join-token
            EOF
            # An agent whose token is refused exits, and its next start fetches the current one. A host that has
            # joined needs none, so it does not wait for SSM at a restart.
            cat >/usr/local/sbin/fetch-evac-token <<'EOF'
            #!/bin/bash
            set -euo pipefail
            install -d -m 700 -o evac /run/evac-token
            aws ssm get-parameter --region ${AWS::Region} --name ${TokenParameter} --with-decryption \
              --query Parameter.Value --output text >/run/evac-token/new
            chown evac /run/evac-token/new && mv /run/evac-token/new /run/evac-token/join-token
            EOF
            chmod 755 /usr/local/sbin/fetch-evac-token
            cat >/etc/systemd/system/evac-token.service <<EOF
            [Unit]
            Wants=network-online.target
            After=network-online.target
            StartLimitIntervalSec=0
            [Service]
            Type=oneshot
            ExecStart=/usr/local/sbin/fetch-evac-token
            EOF
            mkdir -p /etc/systemd/system/evac-agent.service.d
            cat >/etc/systemd/system/evac-agent.service.d/token.conf <<EOF
            [Service]
            ExecStartPre=-+/usr/bin/systemctl start --no-block evac-token.service
            EOF
            systemctl daemon-reload
            systemctl enable --now evac-agent

  Fleet:
    Type: AWS::AutoScaling::AutoScalingGroup
    Properties:
      MinSize: !Ref HostCount
      MaxSize: !Ref HostCount
      VPCZoneIdentifier: !Ref Subnets
      # Only a spot interruption gives a notice. Before any other termination, run evac host drain --wait released.
      CapacityRebalance: false
      NewInstancesProtectedFromScaleIn: true
      MixedInstancesPolicy:
        InstancesDistribution:
          OnDemandPercentageAboveBaseCapacity: 0
          SpotAllocationStrategy: price-capacity-optimized
        LaunchTemplate:
          LaunchTemplateSpecification:
            LaunchTemplateId: !Ref HostTemplate
            Version: !GetAtt HostTemplate.LatestVersionNumber
          # memory and link in the user data must fit the smallest of these.
          Overrides:
            - InstanceType: r6i.8xlarge
            - InstanceType: r7i.8xlarge
